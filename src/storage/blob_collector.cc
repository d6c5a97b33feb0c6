#include "storage/blob_collector.h"

#include <fmt/format.h>
#include <rocksdb/db.h>

#include <algorithm>

namespace twinstore {
namespace {

// Freeing one byte may cost this many relocated bytes.
constexpr int64_t kMaxRelocationRatio = 3;

}  // namespace

size_t count_collectable_files(std::span<const rocksdb::BlobMetaData> files) {
  // A relocated blob is garbage in its old file. Maximizing the gain, instead of spending it on further
  // files, keeps one collection from causing the next.
  int64_t gain = 0;
  int64_t best_gain = 0;
  size_t best_count = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    const auto garbage_bytes = static_cast<int64_t>(files[index].garbage_blob_bytes);
    const auto live_bytes = static_cast<int64_t>(files[index].total_blob_bytes) - garbage_bytes;
    gain += (kMaxRelocationRatio * garbage_bytes) - live_bytes;
    if (gain < best_gain) continue;
    best_gain = gain;
    best_count = index + 1;
  }
  return best_count;
}

void BlobCollector::OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo&) {
  rocksdb::ColumnFamilyMetaData metadata;
  database->GetColumnFamilyMetaData(&metadata);
  std::ranges::sort(metadata.blob_files, {}, &rocksdb::BlobMetaData::blob_file_number);
  const auto count = static_cast<double>(count_collectable_files(metadata.blob_files));
  // RocksDB multiplies the cutoff by the file count and rounds down.
  target_cutoff_ =
      count == 0 ? 0 : std::min(1.0, (count + 0.5) / static_cast<double>(metadata.blob_files.size()));
}

rocksdb::Status BlobCollector::apply_cutoff(rocksdb::DB& database) {
  const std::lock_guard lock(apply_mutex_);
  const double cutoff = target_cutoff_;
  if (std::exchange(applied_cutoff_, cutoff) == cutoff) return rocksdb::Status::OK();
  return database.SetOptions({{"blob_garbage_collection_age_cutoff", fmt::format("{:.9f}", cutoff)}});
}

}  // namespace twinstore
