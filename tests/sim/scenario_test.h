#pragma once

#include <gtest/gtest.h>

#include "common/check.h"
#include "sim/requests.h"
#include "sim/scenario.h"
#include "sim/workload.h"

namespace twinstore::sim {

using Message = wire::PeerMessage;
using PendingCommit = std::shared_ptr<std::optional<Result<v1::CommitResponse>>>;

// For tests that need large records in commit logs: one put then stands for many below the staging threshold.
inline constexpr CommitLimits kLimitsWithoutStaging{.min_staged_bytes = SIZE_MAX};

// Nodes 1 to 3 are in the north and 4 to 6 in the south, each with one disk of the same number in a group
// of its own. Volumes 1 to 3 hold the keyspaces north, south and state. Every test ends by healing the
// cluster and running all checks. Set TWINSTORE_SIM_TRACE=1 to print the trace.
class ScenarioTest : public testing::Test {
 protected:
  static constexpr const char* kKey = "north/x";

  void start_cluster(uint32_t copies_per_site, DiskOptions disk = {});
  void start_cluster(ClusterOptions options);
  void start_workload(WorkloadOptions options = {});
  void TearDown() override;
  // For a test that destroys acknowledged writes: volumes may then wait forever, but no answer may be wrong.
  void end_without_recovery() { expects_recovery_ = false; }

  Scenario& get_scenario() { return *scenario_; }
  Cluster& get_cluster() { return scenario_->get_cluster(); }
  Network& get_network() { return get_cluster().get_network(); }
  void run_for(Duration duration) { scenario_->get_world().run_for(duration); }
  // Timestamps that are ahead of the wall clocks advance at a tenth of real time, so a small lead lasts
  // longer.
  void slow_down_timestamps() {
    for (const NodeId node : get_cluster().list_nodes()) get_cluster().advance_timestamps(node, 1min);
    run_for(1s);
  }
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition) {
    return scenario_->get_world().run_until(condition, kFailoverTimeout);
  }
  // Volumes log their acknowledged writes lazily.
  void wait_for_volume_logs() { run_for(100ms); }
  [[nodiscard]] bool wait_for_full_redundancy() {
    return wait_until([&] { return get_cluster().is_fully_redundant(); });
  }

  const wire::VolumeInfo& get_volume(VolumeId volume = 1) {
    return get_cluster().get_map().get_volume(volume);
  }
  DiskId get_owner(VolumeId volume = 1) { return get_volume(volume).config().owner(); }
  // The commit log whose home is `node`.
  VolumeId get_commit_log(NodeId node);
  // These are about volume 1.
  bool is_member(DiskId disk) { return find_member(get_volume().config(), disk) != nullptr; }
  bool is_in_sync(DiskId disk) {
    return is_member(disk) && find_member(get_volume().config(), disk)->is_in_sync();
  }
  bool is_activated() { return get_volume().activated_epoch() == get_volume().config().epoch(); }
  DiskId get_south_member();
  std::vector<Epoch> list_epochs();
  std::vector<NodeId> list_other_nodes(NodeId node);

  FaultId cut(std::vector<PeerId> first, std::vector<PeerId> second);
  FaultId isolate(PeerId peer) { return cut({peer}, get_cluster().list_peers()); }
  // Empty `receivers` means all.
  FaultId drop_messages(Message::KindCase kind, std::vector<PeerId> receivers = {});
  FaultId hold_messages(Message::KindCase kind, std::vector<PeerId> receivers = {});
  // Between all processes.
  FaultId hold_selected_messages(std::function<bool(const Message&)> selector);
  // Keeps the records that `coordinator` appends from committing, although its log's members sync them.
  FaultId hold_commits(NodeId coordinator);
  void cut_power(const std::vector<PeerId>& peers);
  void restart(const std::vector<PeerId>& peers);
  // For a disk that is up, this concerns the data that it lost when it was emptied, damaged or rolled back.
  [[nodiscard]] bool declare_disk_lost(DiskId disk);
  // For volume 1. Empty `disk_name` lets the controller choose the salvage disk.
  Result<v1::ChangeResponse> accept_loss(const std::string& disk_name = "");
  // Counts the messages sent from now on that `selector` accepts.
  std::shared_ptr<const int> count_messages(std::function<bool(const Message&)> selector);

  // Retries until the put is acknowledged.
  [[nodiscard]] bool put_text(const std::string& text, const std::string& key = kKey,
                              RecordingClient* client = nullptr);
  // Retries until the read succeeds.
  v1::Value read_value(const std::string& key = kKey);
  // Sends `request` to `node` only, without waiting.
  PendingCommit start_commit(const v1::CommitRequest& request, NodeId node, Duration timeout = 3s);
  Result<v1::CommitResponse> wait_for_commit(const PendingCommit& pending);

 private:
  FaultId filter_messages(Message::KindCase kind, std::vector<PeerId> receivers, bool is_buffering);

  std::optional<Scenario> scenario_;
  std::optional<Workload> workload_;
  bool expects_recovery_ = true;
};

v1::CommitRequest make_put(const std::string& transaction_id, const std::string& key,
                           const std::string& text);
// Adds 5 to each key.
v1::CommitRequest make_increments(const std::string& transaction_id, const std::vector<std::string>& keys);
bool is_committed(const Result<v1::CommitResponse>& response);

}  // namespace twinstore::sim
