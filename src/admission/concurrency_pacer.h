#pragma once

#include <map>

#include "common/runtime.h"
#include "replication/resync_pacer.h"

namespace twinstore {

// Allows a fixed number of fetches at a time, the riskiest volume first.
class ConcurrencyPacer final : public ResyncPacer {
 public:
  explicit ConcurrencyPacer(Runtime& runtime) : runtime_(runtime) {}

  void request_permit(ResyncDemand demand, Grant grant) override;

 private:
  class Permit;

  void grant_soon();

  Runtime& runtime_;
  std::multimap<std::pair<int, int>, Grant> waiting_;
  int active_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinstore
