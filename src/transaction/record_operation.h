#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>

#include "twinstore/v1/record.pb.h"

// A transaction carries its conditions and mutations as one byte string (docs/formats.md). Every node that it
// passes then copies one block, instead of allocating and freeing several objects per record.
namespace twinstore {

// Refers to the bytes that it was decoded from.
struct RecordOperation {
  enum class Kind : uint8_t { kCondition = 1, kPut, kDelete, kAdd, kAddReturningValue };

  Kind kind;
  std::string_view key;
  // Of a put, in the encoding of append_value(); otherwise empty.
  std::string_view value;
  // Of a condition.
  uint64_t version = 0;
  // Of an add.
  int64_t delta = 0;

  [[nodiscard]] bool is_add() const { return kind == Kind::kAdd || kind == Kind::kAddReturningValue; }
};
using RecordOperationList = absl::InlinedVector<RecordOperation, 4>;

void append_operation(std::string& operations, const v1::Condition& condition);
void append_operation(std::string& operations, const v1::Mutation& mutation);
RecordOperationList decode_operations(std::string_view operations);

}  // namespace twinstore
