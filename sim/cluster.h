#pragma once

#include <deque>
#include <memory>

#include "client/client.h"
#include "cluster/timestamp_samples.h"
#include "common/commit_limits.h"
#include "common/topology.h"
#include "sim/http_network.h"
#include "sim/invariant_checker.h"
#include "sim/metadata_cluster.h"

namespace twinstore {
class Controller;
class Node;
}  // namespace twinstore

namespace twinstore::sim {

inline constexpr std::string_view kAdminToken = "simulated-admin-token";
inline constexpr SiteId kNorth = 0;
inline constexpr SiteId kSouth = 1;
// Controllers 0 and 1 are in the north, 2 and 3 in the south. Further witnesses follow this one.
inline constexpr PeerId kWitness = kFirstControllerId + 4;

struct ClusterOptions {
  uint64_t seed = 1;
  uint32_t nodes_per_site = 3;
  // So many consecutive nodes fail together. Each still has its own Machine, which stands for one process.
  uint32_t nodes_per_machine = 1;
  uint32_t disks_per_node = 1;
  // The machines of a site are dealt to its groups in turn; with a group for each node, the nodes are.
  uint32_t groups_per_site = 3;
  uint32_t copies_per_site = 2;
  uint32_t witness_count = 1;
  // Witnesses after those, which run but are in neither the first map nor the other processes' files.
  uint32_t spare_witness_count = 0;
  std::vector<KeyspaceSpec> keyspaces = {
      {"north", kNorth, 1}, {"south", kSouth, 1}, {"state", std::nullopt, 1}};
  ControlOptions control;
  // The topology files of these processes have other settings than the rest.
  std::map<PeerId, FileSettings> file_settings;
  // The first map has no settings, like that of an earlier release.
  bool is_map_without_settings = false;
  // Each client sends an actor of its own.
  bool has_actors = false;
  CommitLimits commit_limits;
  // Short, so that scrubs overlap faults.
  Duration scrub_interval = 5s;
  // In hours that last `timestamp_sample_interval`.
  Duration outcome_retention = 24h;
  // Off, because the scripted tests of disk space use a few volumes that fill their disks.
  bool splits_large_volumes = false;
  Duration timestamp_sample_interval = kTimestampSampleInterval;
  NetworkOptions network;
  DiskOptions disk;
  // Of the nodes. Absent: computation takes no time.
  std::optional<CpuCosts> cpu;
  TraceLevel trace_level = TraceLevel::kOff;
};

// The program of one machine, by the highest feature level that it supports.
struct Release {
  // For the next start.
  uint32_t installed_level = 1;
  uint32_t running_level = 1;
  // Set if the last process has stopped itself.
  std::string exit_reason;
};

// Production nodes, controllers and clients on simulated machines, with the invariants checked throughout.
// Nodes are numbered from 1, north first; their disks likewise. Time passes only in World::run_for() and
// World::run_until(). Every process is running when the constructor returns.
class Cluster {
 public:
  explicit Cluster(ClusterOptions options);
  ~Cluster();

  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  World& get_world() { return world_; }
  Network& get_network() { return network_; }
  HttpNetwork& get_http_network() { return http_network_; }
  MetadataCluster& get_metadata() { return *metadata_; }
  InvariantChecker& get_checker() { return *checker_; }
  // The latest committed map, which the processes may not have yet.
  [[nodiscard]] const ClusterMap& get_map() const { return metadata_->get_map(); }
  [[nodiscard]] const Topology& get_topology() const { return topology_; }

  Machine& get_machine(PeerId peer);
  Release& get_release(PeerId peer);
  Disk& get_disk(DiskId disk) { return disks_.at(disk - 1); }
  std::deque<Disk>& get_disks() { return disks_; }
  // The process must be up.
  Node& get_node(NodeId node);
  // The skew of one node's wall clock does not do this, because timestamps follow the median.
  // A lead of over 10 ms is a jump for the other nodes, which makes a scan open another snapshot.
  void advance_timestamps(NodeId node, Duration offset);
  Controller& get_controller(PeerId controller);
  // Nodes first, then controllers.
  [[nodiscard]] std::vector<PeerId> list_peers(std::optional<SiteId> site = std::nullopt) const;
  [[nodiscard]] std::vector<PeerId> list_nodes(std::optional<SiteId> site = std::nullopt) const;
  // The nodes that fail together with `node`, and itself.
  [[nodiscard]] std::vector<PeerId> list_machine_nodes(NodeId node) const;

  // Including the spare ones.
  [[nodiscard]] std::vector<PeerId> list_witnesses() const { return list_peers(kWitnessSite); }

  // A client with an admin token, in an office near `site`. It contacts only `nodes`, or all if that is
  // empty. It is valid for the cluster's lifetime.
  Client& add_client(SiteId site, const std::vector<NodeId>& nodes = {}, ClientOptions options = {});
  Client& add_configured_client(SiteId site, const ClientConfig& config, ClientOptions options);
  // The configuration of such a client.
  [[nodiscard]] ClientConfig make_client_config(SiteId site, const std::vector<NodeId>& nodes = {}) const;

  // These have no effect on a process that is already in the requested state.
  void start(PeerId peer);
  // Each disk keeps a random prefix of its unsynced writes.
  void crash(PeerId peer);
  // Also restarts the monotonic clock; disks usually lose all unsynced writes.
  void cut_power(PeerId peer);
  // Ends every fault except clock errors, and starts every process.
  void heal();

  // Whether every volume is activated and has its target of in-sync copies on open disks, and no others.
  [[nodiscard]] bool is_fully_redundant() const;
  // Describes a difference between two members of a volume, or an undecided transaction.
  [[nodiscard]] std::optional<std::string> find_unsettled_replica() const;
  [[nodiscard]] std::string describe_volume(VolumeId volume) const;

 private:
  class Host;
  struct Office;

  void trace_map_update(const wire::MapUpdate& update) const;
  Machine& add_host(const ProcessSpec& process);
  // Those that have taken over disks. The former nodes still list these disks, as with an outdated file.
  void start_added_nodes(const wire::MapUpdate& update);
  // Of the in-sync members of `volume`, by SiteId. It does not rely on the map's machines.
  [[nodiscard]] std::array<size_t, 2> count_copy_machines(const wire::VolumeInfo& volume) const;
  void check_copy_machines(const wire::MapUpdate& update);

  const ClusterOptions options_;
  Topology topology_;
  World world_;
  Network network_;
  HttpNetwork http_network_;
  std::map<PeerId, Machine> machines_;
  std::unique_ptr<MetadataCluster> metadata_;
  std::deque<Disk> disks_;
  std::unique_ptr<InvariantChecker> checker_;
  std::map<PeerId, std::unique_ptr<Host>> hosts_;
  std::vector<std::unique_ptr<Office>> offices_;
};

}  // namespace twinstore::sim
