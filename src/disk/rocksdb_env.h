#pragma once

#include <memory>

#include "disk/disk.h"
#include "disk/thread_pool.h"

namespace rocksdb {
class Env;
}

namespace twinstore {

// An environment for one RocksDB instance. Its file I/O goes through `disk`, and it runs one flush and
// one compaction at a time on `pool`. Its destructor waits for those jobs. `get_compaction_debt` is
// thread-safe, and returns the backlog of compactions as a fraction of the one that stalls writes.
std::unique_ptr<rocksdb::Env> create_rocksdb_env(Disk& disk, const std::shared_ptr<ThreadPool>& pool,
                                                 std::function<double()> get_compaction_debt);

// Applies to the calling thread. By default RocksDB counts every key comparison in thread-local storage.
void disable_perf_counters();

}  // namespace twinstore
