#pragma once

#include <string_view>

#include "common/check.h"

namespace twinstore {

// For bytes that this program serialized and a checksum has verified.
template <typename Message>
Message parse_stored(std::string_view bytes) {
  Message message;
  TWINSTORE_CHECK(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  return message;
}

}  // namespace twinstore
