#pragma once

#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <algorithm>
#include <atomic>

namespace twinstore {

// Tells how far compactions are behind. Until RocksDB stalls writes, no queue shows that a disk takes more
// writes than it can sustain. Thread-safe.
class CompactionMonitor final : public rocksdb::EventListener {
 public:
  // As a fraction of the backlog at which writes stall.
  [[nodiscard]] double get_debt() const { return debt_; }

  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo&) override {
    update_debt(*database);
  }
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo&) override {
    update_debt(*database);
  }

 private:
  void update_debt(rocksdb::DB& database) {
    std::string file_count = "0";
    uint64_t pending_bytes = 0;
    database.GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &file_count);
    database.GetIntProperty(rocksdb::DB::Properties::kEstimatePendingCompactionBytes, &pending_bytes);
    const rocksdb::Options options = database.GetOptions();
    debt_ = std::max(std::stod(file_count) / options.level0_slowdown_writes_trigger,
                     static_cast<double>(pending_bytes) /
                         static_cast<double>(options.soft_pending_compaction_bytes_limit));
  }

  std::atomic<double> debt_ = 0;
};

}  // namespace twinstore
