#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/feature_level.h"
#include "common/runtime.h"
#include "common/state_file.h"
#include "common/transport.h"

namespace twinstore {

// Keeps a process's copy of the cluster map current, from controllers or from any peer (C9), and serves
// updates to peers. It persists the latest revision, hash, generation and outline, and refuses an older or
// forked map. It passes the addresses in the map to the transport.
class MapFollower {
 public:
  // Runs after each applied update. A complete update may skip revisions.
  using Listener = std::function<void(const wire::MapUpdate&)>;

  // A map or an outline whose feature level `features` lacks stops the process, and is never applied.
  MapFollower(Runtime& runtime, Transport& transport, StateFile& state_file, Listener listener,
              FeatureSupport features = {});

  // For a process whose work in progress names rows of the map. `restart_process` runs instead of an update
  // that lacks one of the current nodes, disks or volumes, as after a forced recovery.
  void set_restart_handler(Task restart_process) { restart_process_ = std::move(restart_process); }

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  // The highest revision that this process has applied, in this run or an earlier one.
  [[nodiscard]] Revision get_persisted_revision() const { return persisted_revision_; }
  // The highest generation that this process has applied, promised to a forced recovery, or found on a disk.
  [[nodiscard]] uint64_t get_followed_generation() const { return generation_; }
  // The settings of the map or, until one is loaded, of the persisted outline. Null without either.
  [[nodiscard]] const wire::ClusterSettings* find_latest_settings() const;
  // The controllers in those settings. Until a map is loaded, also `file_controllers`, which may be more
  // recent.
  [[nodiscard]] std::vector<PeerId> list_controllers(const std::vector<PeerId>& file_controllers) const;
  // The persisted map outline, if a forced recovery has yet to merge it into the map; otherwise null.
  [[nodiscard]] const wire::MapUpdate* find_unmerged_outline() const {
    return is_outline_unmerged_ ? &outline_ : nullptr;
  }
  // The outline to persist: the unmerged one, or else that of the map.
  [[nodiscard]] const wire::MapUpdate& get_outline() const { return outline_; }
  [[nodiscard]] uint64_t get_outline_digest() const { return outline_digest_; }
  // Makes `outline`, which a disk has stored, the unmerged one if it is the latest that the map lacks.
  void offer_outline(wire::MapUpdate outline);
  // A forked map was offered recently, or only maps older than the persisted one are on offer.
  [[nodiscard]] bool has_conflict() const;

  // `peer` is known to have `revision`. Requests the missing updates, at a bounded rate.
  void observe_revision(PeerId peer, Revision revision);
  // `sender` is 0 for an update that comes from the metadata store.
  void handle_update(PeerId sender, const wire::MapUpdate& update);
  void handle_request(PeerId sender, const wire::MapRequest& request);

  // Sends `peer` the updates after `revision`, unless its queue is long.
  void send_updates(PeerId peer, Revision revision);

 private:
  // `packed` is the form in which `update` travels.
  void apply_update(PeerId sender, const wire::MapUpdate& update, const wire::MapUpdate* packed);
  [[nodiscard]] bool is_fork(const wire::MapUpdate& update) const;
  void follow_generation(uint64_t generation);
  void persist_state(const wire::MapUpdate& update);
  void store_state();
  void set_outline(wire::MapUpdate outline);
  void retain_delta(wire::MapUpdate packed);
  void send_request();

  Runtime& runtime_;
  Transport& transport_;
  StateFile& state_file_;
  Listener listener_;
  const FeatureSupport features_;
  Task restart_process_;
  ClusterMap map_;

  Revision persisted_revision_ = 0;
  uint64_t persisted_hash_ = 0;
  uint64_t generation_ = 0;
  wire::MapUpdate outline_;
  std::string serialized_outline_;
  uint64_t outline_digest_ = 0;
  bool is_outline_unmerged_ = false;
  std::optional<Time> fork_time_;
  std::optional<Time> first_older_offer_time_;

  // Consecutive deltas up to the current revision, and a cached complete update, as they travel.
  std::deque<wire::MapUpdate> deltas_;
  size_t delta_bytes_ = 0;
  wire::MapUpdate complete_;

  // A uniform sample of the peers that were seen ahead since the last request.
  PeerId source_ = 0;
  Revision source_revision_ = 0;
  uint64_t observation_count_ = 0;
  Time next_request_time_ = Time::min();
  Lifetime lifetime_;
};

// Tells `transport` the addresses of the nodes and controllers in `update`.
void set_peer_addresses(Transport& transport, const wire::MapUpdate& update);

}  // namespace twinstore
