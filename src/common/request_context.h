#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <string>

#include "common/ids.h"
#include "common/runtime.h"

namespace twinstore {

struct RequestTrace;

// What an admitted client request carries through the node.
struct RequestContext {
  WorkClass priority = WorkClass::kCounter;
  // On the receiving node's clock. The request is answered by then.
  Time deadline{};
  // The prefixes that the caller's token may write; null or empty if there is no such limit. It is valid
  // until the request is answered.
  const google::protobuf::RepeatedPtrField<std::string>* write_prefixes = nullptr;
  // Valid as long. Null in a node other than the one that received the request.
  RequestTrace* trace = nullptr;
};

}  // namespace twinstore
