#pragma once

#include <rocksdb/listener.h>
#include <rocksdb/metadata.h>

#include <atomic>
#include <mutex>
#include <span>

namespace twinstore {

// The number of files, from the oldest on, whose live blobs are worth relocating. Every run of files that
// ends at that cutoff is at least a quarter garbage, and the files after it together are less.
size_t count_collectable_files(std::span<const rocksdb::BlobMetaData> files);

// Sets RocksDB's blob_garbage_collection_age_cutoff from the garbage that each compaction leaves. A fixed
// cutoff makes every compaction rewrite that share of the blobs, even if all are live
// (journal/other-paths.md). Thread-safe.
class BlobCollector final : public rocksdb::EventListener {
 public:
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo&) override;

  // Blocks if the cutoff has changed. A compaction's own thread must not call it: it waits for stalled
  // writes, which wait for compaction.
  rocksdb::Status apply_cutoff(rocksdb::DB& database);

 private:
  std::atomic<double> target_cutoff_ = 0;
  std::mutex apply_mutex_;
  double applied_cutoff_ = 0;
};

}  // namespace twinstore
