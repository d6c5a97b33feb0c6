#include "transaction/record_operation.h"

#include <xxhash.h>

#include "common/check.h"
#include "common/key_range.h"
#include "storage/encoding.h"
#include "transaction/record_cell.h"

namespace twinstore {
namespace {

// The fixed-size fields of any operation fit in this.
constexpr size_t kMaxOverheadBytes = 24;

void append_head(std::string& operations, RecordOperation::Kind kind, std::string_view key,
                 size_t value_bytes) {
  operations.reserve(operations.size() + key.size() + value_bytes + kMaxOverheadBytes);
  operations += static_cast<char>(kind);
  append_sized_bytes(operations, key);
}

}  // namespace

void append_operation(std::string& operations, const v1::Condition& condition) {
  if (!condition.prefix().empty()) {
    KeyRange range = KeyRange::from_bounds(condition);
    if (range.is_empty()) range = {condition.prefix(), condition.prefix()};
    append_head(operations, RecordOperation::Kind::kRangeCondition, range.start, range.end.size());
    return append_sized_bytes(operations, range.end);
  }
  append_head(operations, RecordOperation::Kind::kCondition, condition.key(), 0);
  append_integer(operations, condition.version());
}

void append_operation(std::string& operations, const v1::Mutation& mutation) {
  if (mutation.has_put()) {
    const size_t value_bytes = get_encoded_size(mutation.put());
    append_head(operations, RecordOperation::Kind::kPut, mutation.key(), value_bytes);
    append_integer<uint32_t>(operations, value_bytes);
    append_value(operations, mutation.put());
  } else if (mutation.has_add()) {
    const bool returns_value = mutation.add().return_value();
    append_head(operations,
                returns_value ? RecordOperation::Kind::kAddReturningValue : RecordOperation::Kind::kAdd,
                mutation.key(), 0);
    append_integer(operations, mutation.add().delta());
  } else {
    append_head(operations, RecordOperation::Kind::kDelete, mutation.key(), 0);
  }
}

void append_operation(std::string& operations, const RecordOperation& mutation) {
  append_head(operations, mutation.kind, mutation.key, mutation.value.size());
  if (mutation.kind == RecordOperation::Kind::kPut) append_sized_bytes(operations, mutation.value);
  if (mutation.is_add()) append_integer(operations, mutation.delta);
}

uint64_t hash_operation(std::string_view operation) {
  return XXH3_64bits(operation.data(), operation.size());
}

RecordOperationList decode_operations(std::string_view operations) {
  RecordOperationList list;
  for (ByteReader reader(operations); !reader.get_remainder().empty();) {
    RecordOperation operation{.kind = RecordOperation::Kind{reader.read_integer<uint8_t>()},
                              .key = reader.read_sized_bytes()};
    if (operation.kind == RecordOperation::Kind::kPut) {
      operation.value = reader.read_sized_bytes();
    } else if (operation.kind == RecordOperation::Kind::kCondition) {
      operation.version = reader.read_integer<uint64_t>();
    } else if (operation.kind == RecordOperation::Kind::kRangeCondition) {
      operation.end_key = reader.read_sized_bytes();
    } else if (operation.is_add()) {
      operation.delta = reader.read_integer<int64_t>();
    } else {
      TWINSTORE_CHECK(operation.kind == RecordOperation::Kind::kDelete);
    }
    TWINSTORE_CHECK(reader.is_valid());
    list.push_back(operation);
  }
  return list;
}

}  // namespace twinstore
