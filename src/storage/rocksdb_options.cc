#include "storage/rocksdb_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_partitioner.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <random>

#include "storage/encoding.h"
#include "storage/range_tombstones.h"
#include "storage/record_counts.h"
#include "storage/resident_indexes.h"

namespace twinstore {
namespace {

constexpr uint64_t kKibibyte = 1024;
constexpr uint64_t kMebibyte = 1024 * kKibibyte;
constexpr uint64_t kMinMemtableBytes = 6 * kMebibyte;

class ExpiryFilter final : public rocksdb::CompactionFilter {
 public:
  explicit ExpiryFilter(const std::atomic<uint64_t>& expiry_timestamp)
      : expiry_timestamp_(expiry_timestamp) {}

  [[nodiscard]] const char* Name() const override { return "TwinstoreExpiryFilter"; }

  bool Filter(int, const rocksdb::Slice& key, const rocksdb::Slice& value, std::string*,
              bool*) const override {
    if (!is_expiring_key(key.ToStringView())) return false;
    ByteReader reader(value.ToStringView());
    return reader.read_integer<uint64_t>() < expiry_timestamp_ && reader.is_valid();
  }

  // Saves reading the large values that cannot expire.
  Decision FilterBlobByKey(int, const rocksdb::Slice& key, std::string*, std::string*) const override {
    return is_expiring_key(key.ToStringView()) ? Decision::kUndetermined : Decision::kKeep;
  }

 private:
  const std::atomic<uint64_t>& expiry_timestamp_;
};

// Ends a table with its generation, unless it is still tiny. A copy of a volume can then be ingested into the
// last level, between the tables of its neighbours, and a volume's removal rewrites none of them.
class SpacePartitioner final : public rocksdb::SstPartitioner {
 public:
  [[nodiscard]] const char* Name() const override { return "TwinstoreSpacePartitioner"; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    return request.current_output_file_size >= kMinPartitionBytes &&
                   !is_same_space(*request.prev_user_key, *request.current_user_key)
               ? rocksdb::kRequired
               : rocksdb::kNotRequired;
  }
  bool CanDoTrivialMove(const rocksdb::Slice&, const rocksdb::Slice&) override { return true; }

 private:
  static constexpr uint64_t kMinPartitionBytes = 256 * kKibibyte;

  static bool is_same_space(const rocksdb::Slice& first, const rocksdb::Slice& second) {
    return first.ToStringView().substr(0, kCellKeyPrefixBytes) ==
           second.ToStringView().substr(0, kCellKeyPrefixBytes);
  }
};

class SpacePartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "TwinstoreSpacePartitionerFactory"; }
  [[nodiscard]] std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context&) const override {
    return std::make_unique<SpacePartitioner>();
  }
};

class ErrorListener final : public rocksdb::EventListener {
 public:
  explicit ErrorListener(std::function<void(const rocksdb::Status&)> on_error)
      : on_error_(std::move(on_error)) {}

  void OnBackgroundError(rocksdb::BackgroundErrorReason, rocksdb::Status* status) override {
    on_error_(*status);
  }
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason, rocksdb::Status, bool* auto_recovery) override {
    *auto_recovery = false;
  }

 private:
  std::function<void(const rocksdb::Status&)> on_error_;
};

class StallLogger final : public rocksdb::EventListener {
 public:
  explicit StallLogger(std::string directory) : directory_(std::move(directory)) {}

  void OnStallConditionsChanged(const rocksdb::WriteStallInfo& stall) override {
    if (stall.condition.cur == rocksdb::WriteStallCondition::kNormal) {
      spdlog::info("write stall of {} ended", directory_);
    } else if (stall.condition.prev == rocksdb::WriteStallCondition::kNormal) {
      spdlog::info("write stall of {} began: flushes or compactions are behind", directory_);
    }
  }

 private:
  const std::string directory_;
};

// Replaces RocksDB's log file, which it writes while holding its mutex.
class WarningLogger final : public rocksdb::Logger {
 public:
  WarningLogger() : Logger(rocksdb::WARN_LEVEL) {}

  void LogHeader(const char*, va_list) override {}
  void Logv(const char*, va_list) override {}
  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level < rocksdb::WARN_LEVEL || level == rocksdb::HEADER_LEVEL) return;
    std::array<char, 512> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::debug("rocksdb: {}", text.data());
  }
};

}  // namespace

Result<> convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const bool is_data_lost = status.IsCorruption() || status.IsPathNotFound();
  return make_error(is_data_lost ? ErrorCode::kDataLoss : ErrorCode::kUnavailable, "RocksDB: {}",
                    status.ToString());
}

rocksdb::CompactRangeOptions create_compaction_options(std::atomic<bool>& is_cancelled) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = &is_cancelled;
  return options;
}

std::shared_ptr<rocksdb::Cache> create_block_cache(uint64_t capacity_bytes) {
  // Few shards, so that each can hold many index and filter blocks.
  constexpr int kShardBits = 3;
  return rocksdb::NewLRUCache(capacity_bytes, kShardBits);
}

std::unique_ptr<rocksdb::CompactionFilter> create_expiry_filter(
    const std::atomic<uint64_t>& expiry_timestamp) {
  return std::make_unique<ExpiryFilter>(expiry_timestamp);
}

std::unordered_map<std::string, std::string> scale_compaction_options(const rocksdb::Options& options,
                                                                      CompactionScale scale) {
  const auto format_size = [](uint64_t first, uint64_t second) {
    return std::to_string(std::min(first, second));
  };
  // A write that waits for a compaction without room would never end, and would hold back deletions.
  const auto format_trigger = [](int count, bool is_disabled) {
    return std::to_string(is_disabled ? kUnlimitedTableCount : count);
  };
  return {{"max_bytes_for_level_base", format_size(options.max_bytes_for_level_base, 4 * scale.flush_bytes)},
          {"target_file_size_base", format_size(options.target_file_size_base, scale.flush_bytes)},
          {"max_compaction_bytes", format_size(options.max_compaction_bytes, scale.compaction_bytes)},
          {"level0_slowdown_writes_trigger",
           format_trigger(options.level0_slowdown_writes_trigger, scale.is_level0_blocked)},
          {"level0_stop_writes_trigger",
           format_trigger(options.level0_stop_writes_trigger, scale.may_lack_room)}};
}

rocksdb::Options create_rocksdb_options(const std::string& directory, const CellDatabaseOptions& options,
                                        std::function<void(const rocksdb::Status&)> on_background_error) {
  rocksdb::Options result;
  result.info_log = std::make_shared<WarningLogger>();
  result.listeners.push_back(std::make_shared<ErrorListener>(std::move(on_background_error)));
  result.listeners.push_back(std::make_shared<StallLogger>(directory));
  result.file_checksum_gen_factory = create_file_checksum_factory();
  result.table_properties_collector_factories.push_back(create_tombstone_collector_factory());
  result.table_properties_collector_factories.push_back(create_record_count_collector_factory());
  result.max_bgerror_resume_count = 0;
  result.stats_dump_period_sec = 0;
  result.stats_persist_period_sec = 0;
  // A full disk has thousands of tables. With a limit, a restart also opens tables only on demand.
  result.max_open_files = static_cast<int>(options.open_table_count);
  result.max_file_opening_threads = 1;
  result.skip_stats_update_on_db_open = true;
  result.avoid_flush_during_shutdown = true;
  result.avoid_unnecessary_blocking_io = true;
  result.allow_fallocate = false;
  result.max_manifest_file_size = 16 * kMebibyte;
  result.bytes_per_sync = kMebibyte;
  result.compaction_readahead_size = 256 * kKibibyte;

  // Each disk has a fixed share of the node's write buffer. With a shared WriteBufferManager, the
  // memtables of a hung disk would force the others to flush early.
  uint64_t flush_bytes = std::clamp(options.write_buffer_bytes / 2, 256 * kKibibyte, 64 * kMebibyte);
  // Disks take equal shares of the writes, so with equal sizes they would all flush and compact at once.
  flush_bytes -= std::random_device()() % (flush_bytes / 3);
  // One flush merges several small memtables. An insert into a large one mostly waits for CPU cache misses
  // (journal/decisions/storage-throughput.md).
  const auto memtable_count = static_cast<int>(std::max<uint64_t>(1, flush_bytes / kMinMemtableBytes));
  result.write_buffer_size = flush_bytes / memtable_count;
  result.min_write_buffer_number_to_merge = memtable_count;
  result.max_write_buffer_number = 2 * memtable_count;
  // Batches are sorted, so each insert searches from the previous one. The prefix is longer than the start
  // key of any range deletion, which with a hint would corrupt a memtable of RocksDB 7.8.
  result.memtable_insert_with_hint_prefix_extractor.reset(
      rocksdb::NewFixedPrefixTransform(kCellKeyPrefixBytes + 1));
  result.allow_concurrent_memtable_write = false;
  result.memtable_whole_key_filtering = true;
  result.memtable_prefix_bloom_size_ratio = 0.02;

  result.level_compaction_dynamic_level_bytes = true;
  result.max_bytes_for_level_base = 8 * flush_bytes;
  result.target_file_size_base = 32 * kMebibyte;
  result.compression_per_level = {rocksdb::kNoCompression, rocksdb::kLZ4Compression};
  result.max_compaction_bytes = kMaxCompactionBytes;
  result.sst_partitioner_factory = std::make_shared<SpacePartitionerFactory>();
  // Both default to 30 days, after which a rebuilt site would rewrite all its tables at once.
  result.ttl = 0;
  result.periodic_compaction_seconds = 0;

  rocksdb::BlockBasedTableOptions table;
  table.block_cache = options.block_cache;
  table.checksum = rocksdb::kXXH3;
  // Indexes and filters take under 2 bytes per record, which is what lets them stay in memory.
  table.block_size = 8 * kKibibyte;
  table.index_block_restart_interval = 16;
  // One absent key in 250 matches a table. A lookup searches about ten.
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(12));
  table.cache_index_and_filter_blocks = true;
  // A whole index or filter is hundreds of KiB. Once they outgrow the cache, every read would load them
  // (journal/measurements/other-paths.md).
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.metadata_block_size = 8 * kKibibyte;
  result.table_factory = create_pinning_table_factory(table);
  return result;
}

}  // namespace twinstore
