#include "storage/resident_indexes.h"

#include <rocksdb/cache.h>

namespace twinstore {
namespace {

class PinningTableFactory final : public rocksdb::TableFactory {
 public:
  explicit PinningTableFactory(rocksdb::BlockBasedTableOptions options) : cache_(options.block_cache) {
    // Only the index of the partitions is always pinned.
    options.metadata_cache_options = {.top_level_index_pinning = rocksdb::PinningTier::kAll,
                                      .partition_pinning = rocksdb::PinningTier::kNone,
                                      .unpartitioned_pinning = rocksdb::PinningTier::kNone};
    on_demand_factory_.reset(rocksdb::NewBlockBasedTableFactory(options));
    options.metadata_cache_options.partition_pinning = rocksdb::PinningTier::kAll;
    pinning_factory_.reset(rocksdb::NewBlockBasedTableFactory(options));
  }

  [[nodiscard]] const char* Name() const override { return "TwinstorePinningTableFactory"; }
  // RocksDB finds the table options and the cache through it.
  [[nodiscard]] const Customizable* Inner() const override { return pinning_factory_.get(); }
  [[nodiscard]] bool IsDeleteRangeSupported() const override { return true; }

  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& read_options,
                                 const rocksdb::TableReaderOptions& reader_options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file, uint64_t file_size,
                                 std::unique_ptr<rocksdb::TableReader>* reader, bool) const override {
    const bool has_room =
        cache_ && cache_->GetPinnedUsage() < cache_->GetCapacity() / kCacheBytesPerIndexByte;
    return (has_room ? pinning_factory_ : on_demand_factory_)
        ->NewTableReader(read_options, reader_options, std::move(file), file_size, reader, has_room);
  }
  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& builder_options,
                                         rocksdb::WritableFileWriter* file) const override {
    return pinning_factory_->NewTableBuilder(builder_options, file);
  }

 private:
  const std::shared_ptr<rocksdb::Cache> cache_;
  std::unique_ptr<rocksdb::TableFactory> pinning_factory_;
  std::unique_ptr<rocksdb::TableFactory> on_demand_factory_;
};

}  // namespace

std::shared_ptr<rocksdb::TableFactory> create_pinning_table_factory(rocksdb::BlockBasedTableOptions options) {
  return std::make_shared<PinningTableFactory>(std::move(options));
}

}  // namespace twinstore
