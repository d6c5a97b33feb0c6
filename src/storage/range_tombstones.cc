#include "storage/range_tombstones.h"

#include <algorithm>

#include "storage/encoding.h"

namespace twinstore {
namespace {

constexpr const char* kPropertyName = "twinstore.range_tombstones";

class TombstoneCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value, rocksdb::EntryType type,
                             rocksdb::SequenceNumber, uint64_t) override {
    if (type != rocksdb::kEntryRangeDeletion) return rocksdb::Status::OK();
    append_sized_bytes(ranges_, key.ToStringView());
    append_sized_bytes(ranges_, value.ToStringView());
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (!ranges_.empty()) properties->emplace(kPropertyName, ranges_);
    return rocksdb::Status::OK();
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  [[nodiscard]] const char* Name() const override { return "TwinstoreTombstoneCollector"; }

 private:
  std::string ranges_;
};

class TombstoneCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new TombstoneCollector();
  }
  [[nodiscard]] const char* Name() const override { return "TwinstoreTombstoneCollectorFactory"; }
};

}  // namespace

void MemtableTombstones::add_range(EncodedKeyRange range, uint64_t sequence) {
  const std::lock_guard lock(mutex_);
  tombstones_.emplace_back(std::move(range), sequence);
}

void MemtableTombstones::remove_flushed_ranges(uint64_t flushed_sequence) {
  const std::lock_guard lock(mutex_);
  std::erase_if(tombstones_, [&](const auto& tombstone) { return tombstone.second <= flushed_sequence; });
}

bool MemtableTombstones::overlaps(const EncodedKeyRange& range) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(tombstones_,
                             [&](const auto& tombstone) { return tombstone.first.overlaps(range); });
}

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_tombstone_collector_factory() {
  return std::make_shared<TombstoneCollectorFactory>();
}

bool has_range_tombstone(const rocksdb::TableProperties& table, const EncodedKeyRange& range) {
  if (table.num_range_deletions == 0) return false;
  const auto property = table.user_collected_properties.find(kPropertyName);
  if (property == table.user_collected_properties.end()) return true;
  for (ByteReader reader(property->second); !reader.get_remainder().empty();) {
    const EncodedKeyRange tombstone{std::string(reader.read_sized_bytes()),
                                    std::string(reader.read_sized_bytes())};
    if (tombstone.overlaps(range)) return true;
  }
  return false;
}

}  // namespace twinstore
