#pragma once

#include "client/client.h"

namespace twinstore {

// Keeps the snapshot of a scan while its caller works between two pages, until the last copy of the result is
// destroyed, and for an hour at most. `request` has the page token. Any thread may call this.
std::shared_ptr<const void> start_snapshot_renewal(Client& client, v1::ScanRequest request,
                                                   std::optional<WorkClass> priority);

// One transaction-consistent state of some prefixes. Pass `token` as the `page_token` of any number of scans
// and aggregates within them.
struct Snapshot {
  std::string token;
  // It holds exactly the transactions up to this version.
  uint64_t version = 0;
};

}  // namespace twinstore
