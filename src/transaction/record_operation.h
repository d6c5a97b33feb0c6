#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>

#include "twinstore/v1/record.pb.h"

// A transaction carries its conditions and mutations as one byte string (docs/formats.md). Every node that it
// passes then copies one block, instead of allocating and freeing several objects per record.
namespace twinstore {

// The first byte of a put's value that stands for a staged one. See staging/staged_value.h.
inline constexpr char kValueReferenceKind = 'r';

// Refers to the bytes that it was decoded from.
struct RecordOperation {
  enum class Kind : uint8_t { kCondition = 1, kPut, kDelete, kAdd, kAddReturningValue, kRangeCondition };

  Kind kind;
  // Of a range condition, the start of the range, which has the range's tag.
  std::string_view key;
  // Of a put, in the encoding of append_value(); otherwise empty.
  std::string_view value;
  // Of a condition.
  uint64_t version = 0;
  // Of a range condition; exclusive.
  std::string_view end_key = {};
  // Of an add.
  int64_t delta = 0;

  [[nodiscard]] bool is_add() const { return kind == Kind::kAdd || kind == Kind::kAddReturningValue; }
  [[nodiscard]] bool has_value_reference() const { return value.starts_with(kValueReferenceKind); }
};
using RecordOperationList = absl::InlinedVector<RecordOperation, 4>;

void append_operation(std::string& operations, const v1::Condition& condition);
void append_operation(std::string& operations, const v1::Mutation& mutation);
// For a decoded mutation.
void append_operation(std::string& operations, const RecordOperation& mutation);
// A set of encoded operations has the sum of their hashes, in any order and layout.
uint64_t hash_operation(std::string_view operation);
RecordOperationList decode_operations(std::string_view operations);

}  // namespace twinstore
