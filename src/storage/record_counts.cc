#include "storage/record_counts.h"

#include <vector>

#include "storage/cell_keys.h"

namespace twinstore {
namespace {

constexpr const char* kPropertyName = "twinstore.record_counts";

class RecordCountCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice&, rocksdb::EntryType type,
                             rocksdb::SequenceNumber, uint64_t) override {
    if ((type != rocksdb::kEntryPut && type != rocksdb::kEntryBlobIndex) || key[0] != kCellKeyTag ||
        is_expiring_key(key.ToStringView()))
      return rocksdb::Status::OK();
    const std::string_view prefix = key.ToStringView().substr(0, kCellKeyPrefixBytes);
    if (counts_.empty() || counts_.back().first != prefix) counts_.emplace_back(prefix, 0);
    ++counts_.back().second;
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    std::string encoded;
    for (const auto& [prefix, count] : counts_) append_integer(encoded.append(prefix), count);
    properties->emplace(kPropertyName, std::move(encoded));
    return rocksdb::Status::OK();
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  [[nodiscard]] const char* Name() const override { return "TwinstoreRecordCountCollector"; }

 private:
  // By the prefix of the generation's keys.
  std::vector<std::pair<std::string, uint64_t>> counts_;
};

class RecordCountCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new RecordCountCollector();
  }
  [[nodiscard]] const char* Name() const override { return "TwinstoreRecordCountCollectorFactory"; }
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_record_count_collector_factory() {
  return std::make_shared<RecordCountCollectorFactory>();
}

std::optional<uint64_t> find_record_count(const rocksdb::TableProperties& table, CellSpace space) {
  const auto property = table.user_collected_properties.find(kPropertyName);
  if (property == table.user_collected_properties.end()) return std::nullopt;
  for (ByteReader reader(property->second); reader.is_valid() && !reader.get_remainder().empty();) {
    const std::string_view prefix = reader.read_bytes(kCellKeyPrefixBytes);
    const auto count = reader.read_integer<uint64_t>();
    if (reader.is_valid() && decode_space(prefix) == space) return count;
  }
  return 0;
}

}  // namespace twinstore
