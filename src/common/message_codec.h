#pragma once

#include <google/protobuf/message.h>

#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace twinstore {

enum class Codec : uint8_t { kProtobuf, kJson };

std::string_view get_content_type(Codec codec);
// Accepts a Content-Type value with no charset parameter or with charset=utf-8.
std::optional<Codec> parse_content_type(std::string_view content_type);

std::string encode_message(const google::protobuf::Message& message, Codec codec);

// Decodes a request from a user. Fails with kInvalidArgument, also for an unknown JSON field. Unknown
// protobuf fields are discarded. A body with far more than kMaxOperationCount elements is refused before
// memory is allocated for them.
Result<> decode_message(std::string_view body, Codec codec, google::protobuf::Message& message);

}  // namespace twinstore
