#pragma once

#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <atomic>

namespace twinstore {

// Tells when compactions are so far behind that RocksDB is halfway to stalling writes. Until the stall, no
// queue shows that a disk takes more writes than it can sustain. Thread-safe.
class CompactionMonitor final : public rocksdb::EventListener {
 public:
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }

  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo&) override {
    update_backlog(*database);
  }
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo&) override {
    update_backlog(*database);
  }

 private:
  void update_backlog(rocksdb::DB& database) {
    std::string file_count = "0";
    uint64_t pending_bytes = 0;
    database.GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &file_count);
    database.GetIntProperty(rocksdb::DB::Properties::kEstimatePendingCompactionBytes, &pending_bytes);
    const rocksdb::Options options = database.GetOptions();
    has_backlog_ = std::stoi(file_count) >= options.level0_slowdown_writes_trigger / 2 ||
                   pending_bytes >= options.soft_pending_compaction_bytes_limit / 2;
  }

  std::atomic<bool> has_backlog_ = false;
};

}  // namespace twinstore
