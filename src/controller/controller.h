#pragma once

#include <deque>
#include <map>

#include "cluster/map_follower.h"
#include "cluster/settings_follower.h"
#include "cluster/status.h"
#include "cluster/timestamp_samples.h"
#include "common/runtime.h"
#include "common/state_file.h"
#include "common/transport.h"
#include "controller/change_tickets.h"
#include "controller/controller_changes.h"
#include "controller/controller_peers.h"
#include "controller/degradation_timer.h"
#include "controller/failure_detector.h"
#include "controller/fresh_evidence.h"
#include "controller/incident_recorder.h"
#include "controller/map_writer.h"
#include "controller/metadata_store.h"
#include "controller/report_table.h"
#include "controller/revision_planner.h"
#include "controller/settings_planner.h"
#include "controller/split_planner.h"

namespace twinstore {

struct ControllerOptions {
  PeerId id = 0;
  // The settings, nodes and disks of revision 1, with no volumes. Used only while the store is empty,
  // and for the addresses of peers until a map is loaded.
  wire::MapUpdate initial_map;
  FileSettings file_settings;
  Duration timestamp_sample_interval = kTimestampSampleInterval;
  FeatureSupport features = {};
};

// Decides placement, ownership and repair order. It does no I/O of its own, and starts when constructed.
class Controller : public PeerHandler {
 public:
  Controller(ControllerOptions options, Runtime& runtime, Transport& transport, MetadataStore& store,
             StateFile& state_file);

  void handle_message(PeerId sender, wire::PeerMessage& message) override;

  [[nodiscard]] const ClusterMap& get_map() const { return follower_.get_map(); }
  [[nodiscard]] bool is_active() const { return writer_.is_active(); }
  // This controller's own view, whether or not it is active.
  [[nodiscard]] v1::GetStatusResponse get_status(const v1::GetStatusRequest& request) const;

 private:
  struct PendingAdminCall {
    PeerId sender = 0;
    wire::AdminCall call;
    Time deadline{};
    // Of a read: the store has been asked for the latest map since the call arrived.
    bool is_map_refreshed = false;
    // Of a destructive change. Its revision is 0 until this controller starts to commit it.
    std::optional<EvidenceBarrier> barrier = std::nullopt;
  };
  struct ReadResponse {
    Result<std::string> bytes;
    // It states, as a confirmed fact, that volumes are not served.
    bool reports_outage = false;
  };

  using DiskConditions = std::vector<std::pair<DiskCondition, Incarnation>>;

  // The revision that the failure of a silent site will call for.
  struct PreparedFailover {
    Revision base_revision = 0;
    Time failure_time{};
    DiskConditions disks;
    wire::MapUpdate update;
  };

  static DiskConditions list_disk_conditions(const ClusterView& view);
  // Of the map, or else of the persisted outline, or else of the topology file.
  [[nodiscard]] const wire::ClusterSettings& get_settings() const;
  [[nodiscard]] ControllerStates get_controller_states(Time now) const;
  [[nodiscard]] bool is_removed(PeerId controller) const;
  [[nodiscard]] bool can_vote() const { return writer_.is_voting() && !store_.has_slow_disk(); }

  void tick();
  void send_controller_report();
  void handle_controller_report(PeerId sender, const wire::ControllerReport& report);
  void handle_node_report(PeerId sender, wire::PeerMessage& message);
  void handle_map_change(const wire::MapUpdate& update);
  void update_lagging_node(const wire::NodeReport& report);

  // Assesses the cluster and, if this controller is active, commits what that calls for.
  void decide();
  // Plans a site's failover during the second half of the site timeout, and drops a plan that is outdated.
  void prepare_failover(Time now);
  [[nodiscard]] bool is_behind_nodes() const;
  [[nodiscard]] VolumeReports collect_volume_reports() const;
  void add_timestamp_sample_if_due(wire::MapUpdate& update, Time now) const;
  void raise_timestamp_floor(wire::MapUpdate& update, Time now) const;
  // Among the nodes' current reports.
  [[nodiscard]] std::optional<Timestamp> find_lowest_timestamp(Time now) const;
  void log_evictions(const wire::MapUpdate& update, Time now) const;
  void commit(wire::MapUpdate update, Completion<> done, bool should_resolve = false);
  void transfer_leadership_if_due();
  [[nodiscard]] bool is_map_unconfirmed() const;

  void handle_admin_call(PeerId sender, wire::AdminCall& call);
  void queue_read(PeerId sender, wire::AdminCall call, bool is_map_refreshed = false);
  [[nodiscard]] ReadResponse make_read_response(const wire::AdminCall& call) const;
  void answer_read(const PendingAdminCall& pending, const ReadResponse& response);
  // Answers the oldest read and those equal to it, then pauses in proportion to the time that this took.
  void serve_reads();
  void refuse_expired_admin_calls();
  [[nodiscard]] Result<AdminChange> plan_change(const ClusterView& view, const wire::AdminCall& call) const;
  // Appends the change of `pending` to `update`, and returns what answers the call after the commit. Returns
  // null if the call is already answered.
  Completion<> plan_admin_call(const ClusterView& view, const PendingAdminCall& pending,
                               wire::MapUpdate& update);
  // Takes the next step for the oldest change that need not wait for reports. Returns false if there is none.
  bool try_advance_admin_call(const ClusterView& view);
  // Checks the waiting change at `index` against the latest map, and commits it. Waiting audit events share
  // one revision.
  void apply_admin_call(size_t index, const ClusterView& view);
  void send_admin_reply(PeerId sender, const wire::AdminCall& call, Result<std::string> response);

  ControllerOptions options_;
  Runtime& runtime_;
  Transport& transport_;
  MetadataStore& store_;
  DegradationTimer degradation_{runtime_};
  MapFollower follower_;
  SettingsFollower settings_{options_.file_settings, runtime_, follower_.get_map(), [] {}};
  // Its values follow the map, so its users hold references.
  const Timing& timing_ = settings_.get_timing();
  SettingsPlanner settings_planner_{options_.file_settings.values};
  MapWriter writer_;
  ReportTable reports_;
  FailureDetector detector_;
  ControllerPeers peers_;
  // The process from which each of `peers_` has its latest report.
  std::map<PeerId, std::optional<uint64_t>> reporting_processes_;
  ControllerPlanner controller_planner_;
  SplitPlanner split_planner_;
  IncidentRecorder incidents_;

  // No decision is made before this time, while reports catch up after a start or a pause.
  Time resume_time_;
  Time last_tick_time_;
  Time last_disk_change_time_;
  Time next_report_time_;
  Time next_plan_time_;
  Time next_checkpoint_time_;
  Time next_rebalance_time_;
  Time next_transfer_time_;
  // The map's latest timestamp sample, and when this process first saw it.
  Timestamp latest_sample_ = 0;
  Time latest_sample_time_;
  // The condition and incarnation of each disk when a revision was last planned.
  DiskConditions planned_disks_;
  // The latest map outline that a node has sent since the last plan.
  wire::MapUpdate offered_outline_;
  std::optional<PreparedFailover> failover_;
  // When each node that is behind this controller's map gets the missing updates.
  std::map<NodeId, Time> map_send_times_;
  ChangeTickets tickets_{runtime_, options_.id};
  std::deque<PendingAdminCall> admin_calls_;
  // A due routine plan goes before the next change.
  bool has_applied_call_since_plan_ = false;
  std::deque<PendingAdminCall> read_calls_;
  Time next_read_time_ = Time::min();
  Lifetime lifetime_;
};

}  // namespace twinstore
