#pragma once

#include <map>
#include <set>

#include "admission/delay_window.h"
#include "admission/rolling_minimum.h"
#include "cluster/cluster_map.h"
#include "replication/lease_table.h"
#include "storage/disk_store.h"

namespace twinstore {

// Measures how long work queues at this node's CPU, its disks and the inter-site link, and learns the same
// about other nodes from their heartbeats. A transaction uses volumes and members all over the cluster, so
// the longest queue anywhere is the one that it is likely to meet.
class LoadMonitor {
 public:
  struct Delays {
    Duration cpu{};
    Duration disk{};
    Duration link{};
  };

  LoadMonitor(NodeId node, const Runtime& runtime, const ClusterMap& map, const LeaseTable& leases)
      : node_(node), runtime_(runtime), map_(map), leases_(leases) {}

  // Call once per heartbeat interval.
  void sample(const std::map<DiskId, DiskHealth>& disks);
  void fill_heartbeat(wire::Heartbeat& heartbeat) const;
  void handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat);
  void record_counter_request() { own_counter_time_ = runtime_.now(); }
  void record_batch_refusal() { own_batch_refusal_time_ = runtime_.now(); }
  void record_counter_refusal() { own_refusal_time_ = runtime_.now(); }

  [[nodiscard]] const Delays& get_local_delays() const { return local_; }
  // At the CPU and disks of `node`; zero if it has not reported lately.
  [[nodiscard]] Duration get_node_delay(NodeId node) const;
  // The longest standing delay at any node or at the link, as of the last sample.
  [[nodiscard]] Duration get_cluster_delay() const { return cluster_delay_; }
  // The same with CPU delays multiplied, because a transaction waits in event loops more often than
  // elsewhere. The factor is larger on a busy node while a volume has lost its copies in one site.
  [[nodiscard]] Duration get_weighted_delay() const { return weighted_delay_; }
  // Whether this node has refused a counter in the last second.
  [[nodiscard]] bool is_refusing_counters() const;
  // Whether this node or another has refused a counter in the last second.
  [[nodiscard]] bool are_counters_refused() const;
  // The same for batch work.
  [[nodiscard]] bool is_batch_work_refused() const;
  // Whether compactions are far behind on a disk of any node. Targets of resynchronization do not count: it
  // ranks below batch work, so it yields instead.
  [[nodiscard]] bool has_compaction_backlog() const;
  // Whether compactions are far behind on `target`, a disk of this node, while counters are active.
  [[nodiscard]] bool should_defer_resync(DiskId target) const;
  // Whether any node has received a counter request in the last two seconds.
  [[nodiscard]] bool has_counter_load() const;
  // `target` while counters are active anywhere; otherwise there is nobody to protect from queues.
  [[nodiscard]] Duration relax_target(Duration target) const;

 private:
  struct Peer {
    Duration delay{};
    Duration cpu_delay{};
    Time report_time{};
    RollingMinimum round_trip_time;
    DelayWindow delays;
    DelayWindow cpu_delays;
  };

  void read_volume_states();
  [[nodiscard]] Duration sample_link(Time now);

  const NodeId node_;
  const Runtime& runtime_;
  const ClusterMap& map_;
  const LeaseTable& leases_;
  Delays local_;
  bool has_own_backlog_ = false;
  std::set<DiskId> backlogged_disks_;
  // The next two members describe this revision.
  Revision map_revision_ = 0;
  std::set<DiskId> syncing_disks_;
  bool has_single_site_volume_ = false;
  // When each disk last had a syncing member.
  std::map<DiskId, Time> resync_times_;
  DelayWindow node_delays_;
  DelayWindow cpu_delays_;
  DelayWindow link_delays_;
  Duration cluster_delay_{};
  Duration weighted_delay_{};
  std::map<DiskId, RollingMinimum> sync_latencies_;
  std::map<NodeId, Peer> peers_;
  std::optional<Time> own_counter_time_;
  std::optional<Time> peer_counter_time_;
  std::optional<Time> own_refusal_time_;
  std::optional<Time> peer_refusal_time_;
  std::optional<Time> own_batch_refusal_time_;
  std::optional<Time> peer_batch_refusal_time_;
  std::optional<Time> peer_backlog_time_;
};

}  // namespace twinstore
