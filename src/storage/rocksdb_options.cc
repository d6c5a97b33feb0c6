#include "storage/rocksdb_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <array>

#include "disk/rocksdb_env.h"
#include "storage/cell_file.h"
#include "storage/resident_indexes.h"

namespace twinstore {
namespace {

constexpr uint64_t kKibibyte = 1024;
constexpr uint64_t kMebibyte = 1024 * kKibibyte;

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
  if (status.IsShutdownInProgress()) return make_error(ErrorCode::kAborted, "the write was refused");
  const bool is_data_lost = (status.IsCorruption() || status.IsPathNotFound()) && !has_disk_error(status);
  return make_error(is_data_lost ? ErrorCode::kDataLoss : ErrorCode::kUnavailable, "RocksDB: {}",
                    status.ToString());
}

std::shared_ptr<rocksdb::Cache> create_block_cache(uint64_t capacity_bytes) {
  // Few shards, so that each can hold many index and filter blocks.
  constexpr int kShardBits = 3;
  return rocksdb::NewLRUCache(capacity_bytes, kShardBits);
}

rocksdb::Options create_rocksdb_options(const CellDatabaseOptions& options) {
  rocksdb::Options result;
  result.info_log = std::make_shared<WarningLogger>();
  result.file_checksum_gen_factory = create_file_checksum_factory();
  result.max_bgerror_resume_count = 0;
  result.stats_dump_period_sec = 0;
  result.stats_persist_period_sec = 0;
  // A full disk has thousands of tables. With a limit, a restart also opens tables only on demand.
  result.max_open_files = static_cast<int>(options.open_table_count);
  result.max_file_opening_threads = 1;
  result.skip_stats_update_on_db_open = true;
  result.table_cache_numshardbits = 2;
  result.avoid_unnecessary_blocking_io = true;
  result.allow_fallocate = false;
  result.bytes_per_sync = kMebibyte;
  result.compaction_readahead_size = 256 * kKibibyte;

  // Nothing is written to a memtable, and CellCompactor starts every compaction.
  result.write_buffer_size = 64 * kKibibyte;
  result.disable_auto_compactions = true;
  result.level0_slowdown_writes_trigger = result.level0_stop_writes_trigger = INT32_MAX;
  result.compression = rocksdb::kLZ4Compression;

  rocksdb::BlockBasedTableOptions table;
  table.block_cache = options.block_cache;
  table.checksum = rocksdb::kXXH3;
  // Indexes and filters take under 2 bytes per record, which is what lets them stay in memory.
  table.block_size = 8 * kKibibyte;
  table.index_block_restart_interval = 16;
  // A scan that has read two blocks of a table in turn then reaches the full readahead in two more reads.
  table.initial_auto_readahead_size = 64 * kKibibyte;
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
