// jemalloc reads this symbol at start-up. Huge pages are off, because the fault of one can block an event
// loop for 20 ms (journal/bugs/bug-N18-huge-pages-block-event-loop.md). Few arenas retain little freed
// memory. By default a thread trims its cache after each 64 KiB that it allocates, which OpenSSL's buffers
// reach in two requests.
extern "C" {
const char* malloc_conf = "thp:never,narenas:4,dirty_decay_ms:30000,tcache_gc_incr_bytes:4194304";
}
