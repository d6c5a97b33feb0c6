// jemalloc reads this symbol at start-up. Huge pages cut the page faults and TLB misses of memtables and
// caches, and few arenas keep their cost in memory small (journal/throughput.md).
extern "C" {
const char* malloc_conf = "thp:always,metadata_thp:auto,narenas:4,dirty_decay_ms:30000";
}
