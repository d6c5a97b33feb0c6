#include "transaction/record_cell.h"

#include "common/check.h"
#include "storage/encoding.h"
#include "storage/value_reference.h"

namespace twinstore {
namespace {

constexpr size_t kIntegerBytes = 8;
constexpr char kTextKind = 't';
constexpr char kDataKind = 'd';
constexpr char kIntegerKind = 'i';

uint64_t load_integer(std::string_view bytes, size_t offset) {
  TWINSTORE_CHECK(bytes.size() >= offset + kIntegerBytes);
  return ByteReader(bytes.substr(offset)).read_integer<uint64_t>();
}

}  // namespace

size_t get_encoded_size(const v1::Value& value) {
  return 1 + (value.has_integer() ? kIntegerBytes : value.text().size() + value.data().size());
}

void append_value(std::string& bytes, const v1::Value& value) {
  if (value.has_integer()) {
    bytes += kIntegerKind;
    append_integer(bytes, value.integer());
  } else {
    bytes += value.has_text() ? kTextKind : kDataKind;
    bytes += value.has_text() ? value.text() : value.data();
  }
}

CellValue make_cell(Timestamp version, std::string_view encoded_value) {
  if (encoded_value.empty()) return std::nullopt;
  std::string cell;
  cell.reserve(kIntegerBytes + encoded_value.size());
  append_integer(cell, version);
  cell += encoded_value;
  return cell;
}

void add_record_write(CellList& cells, std::string_view key, Timestamp version,
                      std::string_view encoded_value) {
  if (encoded_value.empty()) return cells.add_write(key, std::nullopt);
  std::array<char, kIntegerBytes> head{};
  store_integer(head.data(), version);
  cells.add_put(key, {head.data(), head.size()}, encoded_value);
}

void append_data_value(std::string& bytes, std::string_view data) {
  bytes += kDataKind;
  bytes += data;
}

RecordHead make_record_head(Timestamp version, std::string_view encoded_value) {
  if (encoded_value.empty()) return {};
  RecordHead head{.version = version, .cell_bytes = kIntegerBytes + encoded_value.size()};
  if (encoded_value.front() == kIntegerKind) {
    head.kind = v1::Value::kInteger;
    head.integer = static_cast<int64_t>(load_integer(encoded_value, 1));
  } else {
    head.kind = encoded_value.front() == kTextKind ? v1::Value::kText : v1::Value::kData;
  }
  return head;
}

RecordHead decode_record_head(const std::optional<CellHead>& head) {
  if (!head) return {};
  RecordHead record =
      make_record_head(load_integer(head->get_bytes(), 0), head->get_bytes().substr(kIntegerBytes));
  record.cell_bytes = head->cell_size;
  return record;
}

std::string encode_record(Timestamp version, const v1::Value& value) {
  std::string cell;
  cell.reserve(kIntegerBytes + get_encoded_size(value));
  append_integer(cell, version);
  append_value(cell, value);
  return cell;
}

v1::Record decode_record(CellValue cell) {
  v1::Record record;
  if (!cell) return record;
  if (const std::optional<ValueReference> placeholder = find_placeholder(*cell)) {
    record.set_version(decode_record_head(placeholder->head).version);
    return record;
  }
  record.set_version(load_integer(*cell, 0));
  const char kind = cell->at(kIntegerBytes);
  if (kind == kIntegerKind) {
    record.mutable_value()->set_integer(static_cast<int64_t>(load_integer(*cell, kIntegerBytes + 1)));
    return record;
  }
  TWINSTORE_CHECK(kind == kTextKind || kind == kDataKind);
  cell->erase(0, kIntegerBytes + 1);
  *(kind == kTextKind ? record.mutable_value()->mutable_text() : record.mutable_value()->mutable_data()) =
      std::move(*cell);
  return record;
}

tl::unexpected<Error> make_damaged_value_error(std::string_view key) {
  return make_error(ErrorCode::kDataLoss, "the value of key {:?} is damaged, and no copy has an intact one",
                    key);
}

std::string make_outcome_key(std::string_view cell_id) {
  return std::string(1, kExpiringKeyPrefix).append(cell_id);
}

std::optional<wire::StoredOutcome> decode_outcome(const v1::Record& record) {
  if (record.version() == 0) return std::nullopt;
  wire::StoredOutcome outcome;
  TWINSTORE_CHECK(outcome.ParseFromString(record.value().data()));
  return outcome;
}

}  // namespace twinstore
