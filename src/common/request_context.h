#pragma once

#include "common/ids.h"
#include "common/runtime.h"

namespace twinstore {

// What an admitted client request carries through the node.
struct RequestContext {
  WorkClass priority = WorkClass::kCounter;
  // On the receiving node's clock. The request is answered by then.
  Time deadline{};
};

}  // namespace twinstore
