#pragma once

#include <map>
#include <set>

#include "admission/counter_baseline.h"
#include "admission/repair_impact.h"
#include "cluster/cluster_map.h"
#include "common/admission_times.h"
#include "common/rolling_minimum.h"
#include "common/timing.h"
#include "common/transport.h"
#include "replication/pacing/live_traffic.h"
#include "storage/disk_store.h"

namespace twinstore {

// Combines this node's load with that in the other nodes' heartbeats. A transaction uses volumes and members
// all over the cluster, so every node acts on the same picture.
class LoadMonitor {
 public:
  // How long work waits in this node's queues, for its statistics.
  struct Delays {
    Duration cpu{};
    Duration disk{};
    // For how long live data has been waiting to be sent to a peer.
    Duration link{};
  };

  LoadMonitor(NodeId node, const Timing& timing, const Runtime& runtime, const Transport& transport,
              const ClusterMap& map)
      : node_(node), timing_(timing), runtime_(runtime), transport_(transport), map_(map) {}

  // Admission control writes the fields that describe its requests, and heartbeats carry the result.
  [[nodiscard]] wire::NodeLoad& get_own_load() { return own_load_; }
  // Returns the time since the previous sample.
  Duration sample(const std::map<DiskId, DiskHealth>& disks);
  void handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat);

  [[nodiscard]] const Delays& get_local_delays() const { return local_delays_; }
  // The mean of NodeLoad.counter_windows[index] over all requests; empty if there are none.
  [[nodiscard]] std::optional<Duration> find_unloaded_latency(int index) const;
  // The bytes per second that each node with a lasting repair receives; empty if there is none.
  [[nodiscard]] std::optional<double> find_repair_rate() const;
  [[nodiscard]] bool is_repair_link_limited() const { return cluster_load_.is_repair_link_limited(); }
  [[nodiscard]] double get_pressure(WorkClass work_class) const { return baseline_.get_pressure(work_class); }
  [[nodiscard]] bool is_surge() const { return baseline_.is_surge(); }
  // The highest DiskHealth::compaction_debt of any disk that is up.
  [[nodiscard]] double get_compaction_debt() const { return cluster_load_.compaction_debt(); }
  // Whether any node is limiting counters.
  [[nodiscard]] bool are_counters_refused() const { return cluster_load_.is_refusing_counters(); }
  [[nodiscard]] bool must_refuse_background_work() const {
    return are_counters_refused() || cluster_load_.has_busy_counter_reads();
  }
  // It includes repairs.
  [[nodiscard]] bool must_background_work_yield() const {
    return must_refuse_background_work() || cluster_load_.has_waiting_counters();
  }
  [[nodiscard]] LiveTraffic get_live_traffic() const;
  // Whether a lasting repair delays counters, and this node's event loop is short of CPU time.
  [[nodiscard]] bool is_repair_taking_cpu() const;
  // Whether lookups must leave their resources to counters beside the repair of a last copy.
  [[nodiscard]] bool must_lookups_yield_to_repair() const;
  // Whether any node holds or awaits the turn for a large write.
  [[nodiscard]] bool is_turn_claimed() const { return cluster_load_.turn_claim() != 0; }
  [[nodiscard]] bool has_disk_stall() const { return cluster_load_.has_disk_stall(); }
  [[nodiscard]] std::set<VolumeId> list_stalled_volumes() const {
    return {cluster_load_.stalled_volumes().begin(), cluster_load_.stalled_volumes().end()};
  }
  // The other nodes with NodeLoad.is_loop_overloaded, in ascending order.
  [[nodiscard]] const std::vector<NodeId>& get_overloaded_peers() const { return overloaded_peers_; }
  // The highest NodeLoad.turn_claim of any other node.
  [[nodiscard]] uint64_t find_latest_claim() const;
  // Whether this node's NodeLoad.turn_claim precedes those of all other nodes.
  [[nodiscard]] bool has_earliest_claim() const;
  // The time in which every peer hears a change of this node's load, and answers.
  [[nodiscard]] Duration get_exchange_time() const { return 2 * timing_.heartbeat_interval; }

 private:
  struct Peer {
    wire::NodeLoad load;
    Time report_time{};
    // When the data lane to it last had no backlog.
    Time drain_time{};
  };

  void sample_disks(const std::map<DiskId, DiskHealth>& disks);
  // 0 while counters wait for no resource that `work` takes. A slow disk or a long route is no reason to
  // yield.
  [[nodiscard]] double get_repair_pressure(SheddableWork work) const;
  void add_to_cluster_load(const wire::NodeLoad& load);

  const NodeId node_;
  const Timing& timing_;
  const Runtime& runtime_;
  const Transport& transport_;
  const ClusterMap& map_;
  Time sample_time_ = runtime_.now();
  Delays local_delays_;
  std::map<DiskId, RollingMinimum> sync_latencies_;
  wire::NodeLoad own_load_;
  // Those that have reported within the suspicion timeout.
  std::map<NodeId, Peer> peers_;
  wire::NodeLoad cluster_load_;
  std::vector<NodeId> overloaded_peers_;
  int fetching_node_count_ = 0;
  CounterBaseline baseline_;
  RepairImpact repair_impact_;
};

}  // namespace twinstore
