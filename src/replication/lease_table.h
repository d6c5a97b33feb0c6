#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "cluster/cluster_map.h"
#include "common/timing.h"
#include "common/transport.h"

namespace twinstore {

// Heartbeats with every other node: who is reachable, and the read leases held and granted.
//
// A grant at map revision R promises that, until it expires or the holder has applied a later revision,
// the grantor lets no owner named after R take over a volume from the holder. It is valid only once the
// holder has applied R, so it never covers a volume that the grantor knows to have moved (C3). A grant states
// its duration, so the two nodes need not have the same setting.
class LeaseTable {
 public:
  // `timing` may change while the table exists.
  LeaseTable(NodeId node, const Timing& timing, Runtime& runtime, Transport& transport,
             const ClusterMap& map);

  // Call once the map is known to be as recent as any that an earlier process of this node applied.
  void enable_grants() { is_granting_ = true; }
  // An earlier process of this node may have granted leases of `duration`, instead of the current one.
  void set_former_lease_duration(Duration duration) { former_lease_duration_ = duration; }

  // `base` holds the fields that do not concern leases.
  void send_heartbeats(const wire::Heartbeat& base);
  // Returns true if the sender has applied a later revision, which may release its leases.
  bool handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat);

  // Call while a queue on the link delays heartbeats. It keeps the other site's nodes reachable for a few
  // seconds, and extends no lease.
  void excuse_link_delay();

  // Whether this node holds a lease from every member of `config`.
  [[nodiscard]] bool has_leases(const wire::VolumeConfig& config);
  // Whether no former owner of `volume` can still read under a grant from this node.
  [[nodiscard]] bool are_former_leases_released(const wire::VolumeInfo& volume) const;
  // The next expiry of a grant from before the current revision, which may release a volume.
  [[nodiscard]] std::optional<Time> find_next_release_time() const;

  // Whether every commit log has a member that has applied `revision`. No earlier map is confirmed after
  // that.
  [[nodiscard]] bool has_revision_reached_logs(Revision revision) const;
  // When this node sent the heartbeat of get_map_confirmation(). Durations need this, because timestamps
  // advance slowly after the wall clocks step back.
  [[nodiscard]] Time get_map_confirmation_time() const;
  // A timestamp of this node's clock. A keyspace that this node's map lacks had no commit when the clock
  // reached it, and its commits get higher ones (L16).
  [[nodiscard]] Timestamp get_map_confirmation() const;

  // Whether, within the last `period`, `node` had no later map and no unconfirmed verdict on a copy of this
  // node.
  [[nodiscard]] bool has_excluded_verdicts(NodeId node, Duration period) const;

  // Whether another node's `disk` was available, and that node had no later map, when it last echoed a
  // heartbeat that was sent at or after `min_send_time`. The disk must also have completed an operation that
  // started at or after `min_evidence_time`.
  [[nodiscard]] bool is_disk_confirmed(const wire::DiskInfo& disk, Time min_send_time,
                                       Time min_evidence_time) const;

  // How long `node` has been unreachable; zero while it is reachable.
  [[nodiscard]] Duration get_unreachable_duration(NodeId node) const;
  // The nodes with which no heartbeat round trip completed within `timeout`.
  [[nodiscard]] std::vector<NodeId> get_silent_nodes(Duration timeout) const;
  [[nodiscard]] std::vector<NodeId> get_unreachable_nodes() const {
    return get_silent_nodes(timing_.suspicion_timeout);
  }
  // Whether `node` has answered a heartbeat of this process.
  [[nodiscard]] bool has_contacted(NodeId node) const;
  // The nodes that have answered no heartbeat of this process, and are not yet unreachable.
  [[nodiscard]] std::vector<NodeId> get_uncontacted_nodes() const;
  // The nodes that were unreachable recently, and whose round trip is still close to the suspicion timeout.
  [[nodiscard]] std::vector<NodeId> get_unstable_nodes() const;
  // The latest heartbeat round trip, without the time that the echo waited at the peer.
  [[nodiscard]] Duration get_round_trip_time(NodeId node) const;
  // The median over the reachable nodes of `site` of each one's median recent round trip, if there is any.
  [[nodiscard]] std::optional<Duration> find_median_round_trip(SiteId site) const;
  [[nodiscard]] const Timing& get_timing() const { return timing_; }
  [[nodiscard]] uint64_t get_process_id() const { return process_id_; }

 private:
  static constexpr size_t kRoundTripSampleCount = 15;

  struct Grant {
    Revision revision = 0;
    Time expiry{};
    // Of an issued grant: the process that holds it.
    uint64_t process_id = 0;
  };

  struct Peer {
    // The latest heartbeat received, to be echoed.
    uint64_t process_id = 0;
    uint64_t send_time = 0;
    Time receive_time{};
    // Round trips count from this earlier time, and grants from `receive_time`.
    Time arrival_time{};
    Timestamp timestamp = 0;

    // When this node sent `confirmed_timestamp`.
    Time confirmed_time = Time::min();
    // This node's latest timestamp that the peer had observed while its map was no later than this node's.
    Timestamp confirmed_timestamp = 0;
    // From the echo of `confirmed_time`.
    std::vector<DiskId> unavailable_disks;
    // Each of its other disks has completed an operation that started at or after this time.
    Time disk_evidence_time = Time::min();
    // See has_excluded_verdicts().
    Time verdict_exclusion_time = Time::min();
    Revision applied_revision = 0;
    Time reachable_until{};
    Time last_unreachable_time = Time::min();
    // Since when every echo has come too late for its lease to be useful.
    std::optional<Time> late_since;
    bool is_data_lane_stalled = false;
    // The arrival of the latest echo that was not late.
    Time timely_echo_time = Time::min();
    Duration round_trip_time{};
    uint64_t echo_count = 0;
    // A ring, indexed by `echo_count`.
    std::array<Duration, kRoundTripSampleCount> round_trip_samples{};
    Time lease_expiry{};
    // Received, and not valid before this node applies its revision.
    Grant pending_grant;
    // Unexpired grants to the peer, one per revision and process, oldest first.
    std::deque<Grant> issued_grants;
  };

  // The highest value of `field` that all members of one commit log have reached.
  template <typename Value>
  Value find_confirmed_value(Value Peer::* field, Value own_value) const;
  void handle_echo(Peer& peer, const wire::Heartbeat& heartbeat, Time now);
  void record_issued_grant(Peer& peer, Time now);
  void accept_pending_grant(Peer& peer) const;

  const NodeId node_;
  const Timing& timing_;
  Runtime& runtime_;
  Transport& transport_;
  const ClusterMap& map_;
  const uint64_t process_id_;
  // An earlier process may have granted a full lease just before this one started.
  const Time start_time_;
  Duration former_lease_duration_{};
  Time last_send_time_;
  Timestamp sent_timestamp_ = 0;
  bool is_granting_ = false;
  std::map<NodeId, Peer> peers_;
};

}  // namespace twinstore
