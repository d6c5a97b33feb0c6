#pragma once

#include <string>

#include "cluster/cluster_map.h"
#include "controller/cluster_view.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {

struct AdminChange {
  // The changed rows, without revision and hashes.
  wire::MapUpdate update;
  // Empty adds no event.
  std::string event_code;
  std::string description;
  // The fields of the reply other than the description and the revision.
  v1::ChangeResponse response;
  bool is_dry_run = false;
};

// Validates a mutating AdminService call against the latest map. A change that would break a promise fails
// with kFailedPrecondition, and the message names the volumes.
Result<AdminChange> plan_admin_change(const ClusterMap& map, const ClusterView& view,
                                      const wire::AdminCall& call);

template <typename Request>
Result<Request> parse_admin_request(const wire::AdminCall& call) {
  Request request;
  if (request.ParseFromString(call.request())) return request;
  return make_error(ErrorCode::kInvalidArgument, "the request of {} is malformed", call.method());
}

}  // namespace twinstore
