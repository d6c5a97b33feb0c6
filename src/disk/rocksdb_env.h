#pragma once

#include <memory>

#include "disk/disk.h"
#include "disk/thread_pool.h"

namespace rocksdb {
class Env;
}

namespace twinstore {

// All are called from any thread.
struct JobHooks {
  // Returns the backlog of compactions as a fraction of the one that stalls writes.
  std::function<double()> get_compaction_debt;
  // If true, jobs start at the writers' CPU priority: a starved one would retain space that the disk lacks.
  std::function<bool()> may_lack_room = [] { return false; };
  // Runs before RocksDB selects a manual or automatic compaction, and checks its size. It may block.
  Task prepare_compaction = [] {};
  // Runs a flush or compaction, on the thread of low priority that calls it.
  std::function<void(const Task&)> run_job = [](const Task& job) { job(); };
};

// An environment for one RocksDB instance. Its file I/O goes through `disk`, and it runs one flush and
// one compaction at a time on `pool`. Its destructor waits for those jobs.
std::unique_ptr<rocksdb::Env> create_rocksdb_env(Disk& disk, const std::shared_ptr<ThreadPool>& pool,
                                                 JobHooks hooks);

// Applies to the calling thread. By default RocksDB counts every key comparison in thread-local storage.
void disable_perf_counters();

// While it exists, this thread's reads of tables fail instead of blocking. ReadOptions::read_tier is not
// enough: RocksDB 7.8 ignores it for the partitions of an index.
class ScopedReadRefusal {
 public:
  ScopedReadRefusal();
  ScopedReadRefusal(const ScopedReadRefusal&) = delete;
  ScopedReadRefusal& operator=(const ScopedReadRefusal&) = delete;
  ~ScopedReadRefusal();
};

// While it exists, this thread reads each byte range of the tables at `paths` from the disk only once. A
// repeated read cannot fail, and returns the same bytes.
class ScopedReadCache {
 public:
  explicit ScopedReadCache(const std::vector<std::string>& paths);
  ScopedReadCache(const ScopedReadCache&) = delete;
  ScopedReadCache& operator=(const ScopedReadCache&) = delete;
  ~ScopedReadCache();
};

}  // namespace twinstore
