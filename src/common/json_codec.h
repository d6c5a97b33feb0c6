#pragma once

// The proto3 JSON mapping, for messages without maps and well-known types. It is built on Boost.JSON because
// protobuf 3.21's converter stalls a node's event loop on large values (journal/decisions/json-codec.md).

#include <google/protobuf/message.h>

#include <string>
#include <string_view>

#include "common/keys.h"
#include "common/result.h"

namespace boost::json {
class value;  // NOLINT(readability-identifier-naming): Boost chose the name.
}  // namespace boost::json

namespace twinstore {

// Bounds the memory that decoding a request takes. A mutation has at most five JSON values, a condition on a
// key has three, and each is one top-level protobuf field.
inline constexpr size_t kMaxElementCount = 9 * kMaxOperationCount;
Result<> check_element_count(size_t count);

// Includes the scalar and repeated fields that have their default value, such as "version": "0".
std::string encode_json(const google::protobuf::Message& message);

// For `text` that the JSON parser has refused: "invalid JSON at line 3, column 7: syntax error". A text of
// one line gets only the column.
std::string describe_json_error(std::string_view text);

// Fails if an object in `text` repeats a name. `document`, which is parsed from it, has only the last value.
Result<> check_unique_fields(std::string_view text, const boost::json::value& document);

// Fails with kInvalidArgument and the path of the field, also for an unknown field.
Result<> decode_json(std::string_view text, google::protobuf::Message& message);

}  // namespace twinstore
