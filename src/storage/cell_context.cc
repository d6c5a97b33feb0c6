#include "storage/cell_context.h"

#include <rocksdb/table.h>

#include "disk/rocksdb_env.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

// An outcome file is opened for each of its few reads, which loads its whole index.
constexpr size_t kOutcomeBlockBytes = size_t{32} << 10;

}  // namespace

CellContext::CellContext(Disk& parent_disk, std::string cell_directory, const CellDatabaseOptions& options)
    : disk(parent_disk),
      directory(std::move(cell_directory)),
      budget(disk, options.capacity_bytes),
      env(create_rocksdb_env(disk, options.pool)),
      table_options(create_rocksdb_options(options)) {
  table_options.env = env.get();
  // A compaction soon rewrites a flushed table.
  flush_options = table_options;
  flush_options.compression = rocksdb::kNoCompression;

  rocksdb::BlockBasedTableOptions table;
  table.no_block_cache = true;
  table.checksum = rocksdb::kXXH3;
  table.block_size = kOutcomeBlockBytes;
  outcome_options = table_options;
  outcome_options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
}

std::string CellContext::reserve_temporary_path() {
  return fmt::format("{}/table-{}{}", directory, ++last_temporary_number, kTemporaryTableSuffix);
}

}  // namespace twinstore
