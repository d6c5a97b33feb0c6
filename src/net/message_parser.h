#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "common/message_cache.h"

namespace twinstore {

// Parses peer messages, the frequent ones into reused objects.
class MessageParser {
 public:
  // Returns false if `bytes` is not a PeerMessage. `handler` must not call this method.
  bool parse_message(std::string_view bytes, absl::FunctionRef<void(wire::PeerMessage&)> handler);

 private:
  MessageCache cache_;
};

}  // namespace twinstore
