#include "replication/lease_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"
#include "common/median.h"

namespace twinstore {
namespace {

// Time for the first connection and TLS handshake with a peer.
constexpr Duration kConnectGracePeriod = 1s;
// For how long echoes count although the leases in them arrive almost expired.
constexpr Duration kMaxLatePeriod = 3s;
// Reads wait while leases lapse, so a link that stays slower for longer than this counts as cut.
constexpr Duration kMaxLinkDelayDuration = 5s;
// A peer with a long round trip is stable once it has been reachable for this long.
constexpr Duration kStablePeriod = 30s;

}  // namespace

LeaseTable::LeaseTable(NodeId node, const Timing& timing, Runtime& runtime, Transport& transport,
                       const ClusterMap& map)
    : node_(node),
      timing_(timing),
      runtime_(runtime),
      transport_(transport),
      map_(map),
      process_id_(runtime.generate_random()),
      start_time_(runtime.now()),
      last_send_time_(runtime.now()) {}

void LeaseTable::send_heartbeats(const wire::Heartbeat& base) {
  const Time now = runtime_.now();
  // Time in which this node sent nothing, because it was paused or overloaded, is not held against peers.
  const Duration own_delay = now - last_send_time_ - 2 * timing_.heartbeat_interval;
  if (now - last_send_time_ > timing_.suspicion_timeout / 2) {
    spdlog::warn("no heartbeat was sent for {} ms: the event loop was blocked or had no processor",
                 (now - last_send_time_) / 1ms);
  }
  for (const auto& [id, info] : map_.get_removed_nodes()) peers_.erase(id);
  for (const auto& [id, info] : map_.get_nodes()) {
    if (id == node_) continue;
    auto [entry, is_new] = peers_.try_emplace(id);
    Peer& peer = entry->second;
    if (is_new) {
      peer.reachable_until = now + timing_.cover_heartbeats(kConnectGracePeriod);
    } else if (own_delay > 0ns && peer.reachable_until > last_send_time_) {
      peer.reachable_until += own_delay;
    }
    if (now > peer.reachable_until) peer.last_unreachable_time = now;
    peer.is_data_lane_stalled = transport_.is_data_lane_stalled(id);

    wire::PeerMessage message;
    wire::Heartbeat& heartbeat = *message.mutable_heartbeat() = base;
    heartbeat.set_send_time(now.count());
    heartbeat.set_process_id(process_id_);
    heartbeat.set_map_revision(map_.get_revision());
    if (peer.process_id != 0 && now - peer.receive_time < timing_.lease_duration) {
      heartbeat.set_echoed_process_id(peer.process_id);
      heartbeat.set_echoed_send_time(peer.send_time);
      heartbeat.set_echoed_timestamp(peer.timestamp);
      heartbeat.set_echo_delay_us((now - peer.arrival_time) / 1us);
      heartbeat.set_is_grant(is_granting_);
      heartbeat.set_lease_duration_ms(timing_.lease_duration / 1ms);
      if (is_granting_) record_issued_grant(peer, now);
    }
    transport_.send(id, Lane::kControl, message);
  }
  last_send_time_ = now;
  sent_timestamp_ = base.timestamp();
}

// The revision determines the duration, so a grant outlasts the earlier ones of its revision.
void LeaseTable::record_issued_grant(Peer& peer, Time now) {
  std::erase_if(peer.issued_grants, [&](const Grant& grant) {
    return grant.expiry <= now ||
           (grant.revision == map_.get_revision() && grant.process_id == peer.process_id);
  });
  peer.issued_grants.push_back(
      {map_.get_revision(), peer.receive_time + timing_.lease_duration, peer.process_id});
}

bool LeaseTable::handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat) {
  const auto found = peers_.find(sender);
  if (found == peers_.end()) return false;
  Peer& peer = found->second;
  const Time now = runtime_.now();
  if (std::exchange(peer.process_id, heartbeat.process_id()) != heartbeat.process_id())
    peer.applied_revision = 0;
  peer.send_time = heartbeat.send_time();
  peer.receive_time = now;
  peer.arrival_time = now - heartbeat.coalescing_delay_us() * 1us;
  peer.timestamp = heartbeat.timestamp();
  if (heartbeat.echoed_process_id() == process_id_) handle_echo(peer, heartbeat, now);
  if (heartbeat.map_revision() <= peer.applied_revision) return false;
  peer.applied_revision = heartbeat.map_revision();
  return true;
}

void LeaseTable::handle_echo(Peer& peer, const wire::Heartbeat& heartbeat, Time now) {
  const Time request_time(static_cast<int64_t>(heartbeat.echoed_send_time()));
  const Time lease_expiry = request_time + Duration(heartbeat.lease_duration_ms() * 1ms) * 9 / 10;
  if (now + timing_.heartbeat_interval / 2 < lease_expiry) {
    peer.late_since.reset();
    peer.timely_echo_time = now;
  } else if (!peer.late_since) {
    peer.late_since = now;
  }
  // A peer that answers, but lets this node neither read nor write, must be evicted like a silent one.
  if (!peer.is_data_lane_stalled &&
      now - peer.late_since.value_or(now) < timing_.cover_heartbeats(kMaxLatePeriod))
    peer.reachable_until = std::max(peer.reachable_until, request_time + timing_.suspicion_timeout);
  if (heartbeat.map_revision() <= map_.get_revision() && request_time >= peer.confirmed_time) {
    peer.confirmed_time = request_time;
    peer.unavailable_disks.assign(heartbeat.unavailable_disks().begin(), heartbeat.unavailable_disks().end());
    // The echo was sent after `request_time`, and the peer's monotonic clock may be 10% slower.
    peer.disk_evidence_time = request_time - Duration(heartbeat.max_evidence_age_ms() * 1ms) * 10 / 9;
  }
  peer.round_trip_time = std::max(0ns, peer.arrival_time - request_time - heartbeat.echo_delay_us() * 1us);
  peer.round_trip_samples[peer.echo_count++ % kRoundTripSampleCount] = peer.round_trip_time;
  if (heartbeat.map_revision() <= map_.get_revision())
    peer.confirmed_timestamp = std::max(peer.confirmed_timestamp, heartbeat.echoed_timestamp());
  if (!heartbeat.is_grant()) return;
  accept_pending_grant(peer);
  peer.pending_grant = {heartbeat.map_revision(), lease_expiry};
  if (heartbeat.map_revision() <= map_.get_revision() &&
      std::ranges::count(heartbeat.outvoted_nodes(), node_) == 0)
    peer.verdict_exclusion_time = std::max(peer.verdict_exclusion_time, request_time);
}

void LeaseTable::excuse_link_delay() {
  const Time now = runtime_.now();
  for (auto& [id, peer] : peers_) {
    if (!map_.are_in_different_sites(node_, id) || last_send_time_ > peer.reachable_until ||
        peer.is_data_lane_stalled ||
        peer.timely_echo_time < now - timing_.cover_heartbeats(kMaxLinkDelayDuration)) {
      continue;
    }
    TWINSTORE_PROBE("lease.excuse_link_delay");
    peer.reachable_until =
        std::max(peer.reachable_until, now + timing_.suspicion_timeout - timing_.heartbeat_interval);
  }
}

void LeaseTable::accept_pending_grant(Peer& peer) const {
  if (peer.pending_grant.revision <= map_.get_revision()) {
    peer.lease_expiry = std::max(peer.lease_expiry, peer.pending_grant.expiry);
  }
}

bool LeaseTable::has_leases(const wire::VolumeConfig& config) {
  const Time now = runtime_.now();
  return std::ranges::all_of(config.members(), [&](const wire::Member& member) {
    const NodeId grantor = map_.get_disk(member.disk()).node();
    if (grantor == node_) return true;
    const auto found = peers_.find(grantor);
    if (found == peers_.end()) return false;
    accept_pending_grant(found->second);
    return now < found->second.lease_expiry;
  });
}

bool LeaseTable::are_former_leases_released(const wire::VolumeInfo& volume) const {
  // A commit log serves no reads.
  if (is_commit_log(volume.id())) return true;
  const Time now = runtime_.now();
  const Revision revision = volume.config().revision();
  const Time inherited_grant_expiry = start_time_ + std::max(timing_.lease_duration, former_lease_duration_);
  return std::ranges::all_of(volume.history(), [&](const wire::VolumeConfig& former) {
    if (former.owner() == 0) return true;
    const NodeId holder = map_.get_disk(former.owner()).node();
    if (holder == node_) return true;
    const auto found = peers_.find(holder);
    const bool has_applied = found != peers_.end() && found->second.applied_revision >= revision;
    if (!has_applied && now < inherited_grant_expiry) {
      TWINSTORE_PROBE("lease.wait_for_inherited_grant");
      return false;
    }
    // A process releases only its own grants: an earlier one of its node may be a clone that still runs.
    return found == peers_.end() ||
           std::ranges::none_of(found->second.issued_grants, [&](const Grant& grant) {
             const bool is_released = has_applied && grant.process_id == found->second.process_id;
             return !is_released && grant.revision < revision && now < grant.expiry;
           });
  });
}

std::optional<Time> LeaseTable::find_next_release_time() const {
  const Time now = runtime_.now();
  std::optional<Time> next_time;
  for (const auto& [id, peer] : peers_) {
    for (const Grant& grant : peer.issued_grants) {
      if (grant.revision < map_.get_revision() && peer.applied_revision <= grant.revision &&
          grant.expiry > now)
        next_time = std::min(next_time.value_or(grant.expiry), grant.expiry);
    }
  }
  return next_time;
}

// A new volume serves only after the owner of every commit log has applied the map that created it, and a log
// gets another owner only after one of its members has applied a later map. One log is therefore enough.
template <typename Value>
Value LeaseTable::find_confirmed_value(Value Peer::* field, Value own_value) const {
  static const Peer kUnknownPeer;
  Value confirmation = kUnknownPeer.*field;
  for (const auto& [id, log] : map_.get_commit_logs()) {
    std::optional<Value> lowest;
    for (const wire::Member& member : log.config().members()) {
      const NodeId node = map_.get_disk(member.disk()).node();
      const auto peer = peers_.find(node);
      const Value confirmed =
          node == node_ ? own_value : (peer == peers_.end() ? kUnknownPeer : peer->second).*field;
      lowest = std::min(lowest.value_or(confirmed), confirmed);
    }
    confirmation = std::max(confirmation, lowest.value_or(confirmation));
  }
  return confirmation;
}

bool LeaseTable::has_excluded_verdicts(NodeId node, Duration period) const {
  const auto found = peers_.find(node);
  return node == node_ ||
         (found != peers_.end() && runtime_.now() - period < found->second.verdict_exclusion_time);
}

bool LeaseTable::is_disk_confirmed(const wire::DiskInfo& disk, Time min_send_time,
                                   Time min_evidence_time) const {
  const auto found = peers_.find(disk.node());
  return found != peers_.end() && found->second.confirmed_time >= min_send_time &&
         found->second.disk_evidence_time >= min_evidence_time &&
         std::ranges::count(found->second.unavailable_disks, disk.id()) == 0;
}

Duration LeaseTable::get_unreachable_duration(NodeId node) const {
  const auto found = peers_.find(node);
  // Measured at the last send, so that a pause of this node does not make its peers look unreachable.
  return found == peers_.end() ? 0ns : std::max(0ns, last_send_time_ - found->second.reachable_until);
}

Timestamp LeaseTable::get_map_confirmation() const {
  return find_confirmed_value(&Peer::confirmed_timestamp, sent_timestamp_);
}

Time LeaseTable::get_map_confirmation_time() const {
  return find_confirmed_value(&Peer::confirmed_time, last_send_time_);
}

bool LeaseTable::has_revision_reached_logs(Revision revision) const {
  const auto has_applied = [&](const wire::Member& member) {
    const NodeId node = map_.get_disk(member.disk()).node();
    const auto peer = peers_.find(node);
    return node == node_ || (peer != peers_.end() && peer->second.applied_revision >= revision);
  };
  return map_.get_revision() >= revision && std::ranges::all_of(map_.get_commit_logs(), [&](const auto& log) {
           return std::ranges::any_of(log.second.config().members(), has_applied);
         });
}

std::vector<NodeId> LeaseTable::get_silent_nodes(Duration timeout) const {
  std::vector<NodeId> nodes;
  for (const auto& [id, peer] : peers_) {
    if (last_send_time_ > peer.reachable_until - timing_.suspicion_timeout + timeout) nodes.push_back(id);
  }
  return nodes;
}

bool LeaseTable::has_contacted(NodeId node) const {
  const auto peer = peers_.find(node);
  return node == node_ || (peer != peers_.end() && peer->second.echo_count > 0);
}

std::vector<NodeId> LeaseTable::get_uncontacted_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, info] : map_.get_nodes()) {
    const auto peer = peers_.find(id);
    const bool is_known = peer != peers_.end() &&
                          (peer->second.echo_count > 0 || last_send_time_ > peer->second.reachable_until);
    if (id != node_ && !is_known) nodes.push_back(id);
  }
  return nodes;
}

std::vector<NodeId> LeaseTable::get_unstable_nodes() const {
  // An echo waits for up to one interval at the peer, and must last for another. The third is for jitter.
  const Duration max_round_trip =
      std::max(timing_.suspicion_timeout - 3 * timing_.heartbeat_interval, timing_.suspicion_timeout / 2);
  std::vector<NodeId> nodes;
  for (const auto& [id, peer] : peers_) {
    if (last_send_time_ <= peer.reachable_until && peer.round_trip_time > max_round_trip &&
        peer.last_unreachable_time > last_send_time_ - kStablePeriod) {
      nodes.push_back(id);
    }
  }
  return nodes;
}

std::optional<Duration> LeaseTable::find_median_round_trip(SiteId site) const {
  std::vector<Duration> medians;
  // One node stands for each other machine, so a slow machine is never the majority.
  std::vector<MachineId> machines{map_.get_machines().get_machine(node_)};
  for (const auto& [id, peer] : peers_) {
    const MachineId machine = map_.get_machines().get_machine(id);
    if (map_.get_node(id).site() != site || peer.echo_count < kRoundTripSampleCount ||
        last_send_time_ > peer.reachable_until || std::ranges::count(machines, machine) > 0) {
      continue;
    }
    machines.push_back(machine);
    medians.push_back(select_lower_median(std::array(peer.round_trip_samples)));
  }
  return medians.empty() ? std::nullopt : std::optional(select_lower_median(medians));
}

Duration LeaseTable::get_round_trip_time(NodeId node) const {
  const auto found = peers_.find(node);
  return found == peers_.end() ? 0ns : found->second.round_trip_time;
}

}  // namespace twinstore
