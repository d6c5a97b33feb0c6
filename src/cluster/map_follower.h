#pragma once

#include <functional>

#include "cluster/cluster_map.h"
#include "common/runtime.h"
#include "common/state_file.h"
#include "common/transport.h"

namespace twinstore {

// Keeps a process's copy of the cluster map current, from controllers or from any peer (C9), and serves
// updates to peers. It persists the latest revision and hash, and refuses an older or forked map. It
// passes the addresses in the map to the transport.
class MapFollower {
 public:
  // Runs after each applied update. A complete update may skip revisions.
  using Listener = std::function<void(const wire::MapUpdate&)>;

  MapFollower(Runtime& runtime, Transport& transport, StateFile& state_file, Listener listener);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] bool has_conflict() const;

  // `peer` is known to have `revision`. Requests the missing updates, at a bounded rate.
  void observe_revision(PeerId peer, Revision revision);
  void handle_update(PeerId sender, const wire::MapUpdate& update);
  void handle_request(PeerId sender, const wire::MapRequest& request);

 private:
  ClusterMap map_;
};

}  // namespace twinstore
