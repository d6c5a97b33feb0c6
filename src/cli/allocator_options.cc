// jemalloc reads this symbol at start-up. Huge pages are off, because the fault of one can block an event
// loop for 20 ms (journal/bugs/bug-N18-huge-pages-block-event-loop.md). Few arenas retain little freed
// memory.
extern "C" {
const char* malloc_conf = "thp:never,narenas:4,dirty_decay_ms:30000";
}
