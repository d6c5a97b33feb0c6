#pragma once

#include <memory>

#include "disk/disk.h"
#include "disk/thread_pool.h"

namespace rocksdb {
class Env;
class Status;
}  // namespace rocksdb

namespace twinstore {

// An environment for the RocksDB instances of one disk. All its calls on files go through `disk`, and it
// deletes obsolete tables on `pool`. Its destructor waits for that.
std::unique_ptr<rocksdb::Env> create_rocksdb_env(Disk& disk, const std::shared_ptr<ThreadPool>& pool);

// Whether `status` is or quotes an error of the disk that shows no damage. RocksDB reports corruption if it
// cannot get the size of a table while it opens a database, whatever the cause.
bool has_disk_error(const rocksdb::Status& status);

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

// While one exists, this thread reads each byte range of a table from the disk only once, also if RocksDB
// moves the table. A repeated read cannot fail, and returns the same bytes. The blocks at a table's end,
// which RocksDB reads one by one to open it, take one read.
class ScopedReadCache {
 public:
  ScopedReadCache();
  ScopedReadCache(const ScopedReadCache&) = delete;
  ScopedReadCache& operator=(const ScopedReadCache&) = delete;
  ~ScopedReadCache();
};

// While it exists, this thread appends to a table only through `admit`, which runs the write and returns
// true, or refuses it. RocksDB takes a refusal for a shutdown: it abandons its compaction, and stays usable.
class ScopedWriteGate {
 public:
  using Admit = std::function<bool(uint64_t byte_count, absl::FunctionRef<void()> write)>;

  explicit ScopedWriteGate(Admit admit);
  ScopedWriteGate(const ScopedWriteGate&) = delete;
  ScopedWriteGate& operator=(const ScopedWriteGate&) = delete;
  ~ScopedWriteGate();
};

}  // namespace twinstore
