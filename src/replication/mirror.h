#pragma once

#include <span>
#include <vector>

#include "replication/replica.h"
#include "replication/write_set.h"

namespace twinstore {

// The owner's side of mirroring, for as long as this disk's incarnation owns the volume without a break.
// An entry commits when every member has synced it in the current epoch.
class Mirror {
 public:
  // The replica is complete, and older epochs are sealed. `on_local_sync` runs
  // after each of the owner's own syncs, which, like an acknowledgement, may commit entries.
  Mirror(const NodeContext& context, Replica& replica, Task on_local_sync);

  // Begins the epoch that the map now names. Uncommitted entries carry over.
  void start_epoch();
  // Logs `command`. The state machine applies it if it commits; nothing reports that it did not.
  // Every member also acknowledges the entry to `observers`. Returns its index.
  LogIndex propose(std::string command, const std::vector<NodeId>& observers = {});
  void handle_ack(const wire::AppendAck& ack);
  // Sends the commit index to the members now, instead of with the next entry.
  void announce_commit();
  void tick();

  [[nodiscard]] VolumeId get_volume() const { return replica_.get_volume(); }
  [[nodiscard]] Epoch get_first_epoch() const { return first_epoch_; }
  // Whether the state machine has applied everything that earlier owners committed.
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  // Whether so much is uncommitted that new work must wait.
  [[nodiscard]] bool is_backlogged() const;
  [[nodiscard]] const wire::VolumeConfig& get_config() const { return config_; }
  [[nodiscard]] v1::Durability get_durability() const { return durability_; }
  void fill_report(wire::VolumeReport& report) const;
  // Whether this is a commit log's sole in-sync member, and a recovery without it could still commit a record
  // that it lacks.
  [[nodiscard]] bool may_lack_recoverable_records() const;
  [[nodiscard]] bool has_synced_epoch_start() const { return local_synced_index_ >= epoch_start_index_; }

 private:
  struct Follower {
    DiskId disk = 0;
    NodeId node = 0;
    Incarnation incarnation = 0;
    // The node that forwards this follower's messages; 0 if they go directly.
    NodeId relay_node = 0;
    LogIndex synced_index = 0;
    LogIndex commit_index = 0;
    bool is_complete = false;
    Time last_send_time{};
    // When the follower last had nothing outstanding, made progress, or was sent the stream again.
    Time last_progress_time{};
    Time last_probe_time{};
    Duration probe_timeout{};

    [[nodiscard]] NodeId get_next_hop() const { return relay_node != 0 ? relay_node : node; }
  };

  LogEntry append_locally(std::string command, std::vector<NodeId> observers = {});
  // A null `follower` means all of them.
  void restart_stream(Follower* follower);
  // Whether the entries that `follower` lacks may be in a backlog to its relay. A direct probe would overtake
  // them, and make them cross the link twice.
  [[nodiscard]] bool is_queued_for_relay(const Follower& follower) const;
  [[nodiscard]] InFlightMessages::Id make_restart_id(const Follower& follower) const;
  void send_entries(Follower* follower, LogIndex first_index, LogIndex last_index, bool with_lineage,
                    std::span<const NodeId> observers = {});
  void advance_commit();
  [[nodiscard]] LogIndex get_commit_index() const { return replica_.get_applied().index; }

  const NodeContext& context_;
  Replica& replica_;
  const Task on_local_sync_;
  const Epoch first_epoch_;
  wire::VolumeConfig config_;
  v1::Durability durability_ = v1::DURABILITY_UNSPECIFIED;
  std::vector<Follower> followers_;
  LogIndex epoch_start_index_ = 0;
  LogIndex local_synced_index_ = 0;
  bool is_serving_ = false;
  Lifetime lifetime_;
};

// Tells `observers` that `replica` has synced the stream of `position`'s epoch through its index.
void notify_observers(const NodeContext& context, const Replica& replica, LogPosition position,
                      std::span<const NodeId> observers);

// Sends an Append on to the members in its `forwarded_to`, and clears that field.
void forward_append(const NodeContext& context, wire::PeerMessage& message);

}  // namespace twinstore
