#pragma once

#include <rocksdb/env.h>
#include <rocksdb/options.h>

#include "storage/outcome_reader_pool.h"
#include "storage/space_budget.h"

namespace twinstore {

struct CellDatabaseOptions;

// What the generations of one disk share. Thread-safe.
struct CellContext {
  CellContext(Disk& parent_disk, std::string cell_directory, const CellDatabaseOptions& options);

  // For a file that is deleted at the next open, unless it has been renamed.
  std::string reserve_temporary_path();

  Disk& disk;
  const std::string directory;
  SpaceBudget budget;
  const std::unique_ptr<rocksdb::Env> env;
  // For a generation's RocksDB and its copied tables, for its flushed tables, and for its outcome files.
  rocksdb::Options table_options;
  rocksdb::Options flush_options;
  rocksdb::Options outcome_options;
  // Of all sorted runs, including flushed ones that snapshots retain.
  std::atomic<uint64_t> run_bytes = 0;
  std::atomic<uint64_t> last_temporary_number = 0;
  mutable OutcomeReaderPool outcome_readers;
};

inline constexpr std::string_view kTemporaryTableSuffix = ".tmp";

}  // namespace twinstore
