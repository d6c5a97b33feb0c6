#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/controller_votes.h"
#include "cluster/map_outline.h"
#include "common/connect_protocol.h"
#include "controller/admin_changes.h"
#include "controller/inventory_planner.h"
#include "controller/loss_changes.h"
#include "controller/outline_planner.h"
#include "controller/token_changes.h"
#include "controller/upgrade_changes.h"

namespace twinstore {
namespace {

// Activations, promotions and failbacks share one revision per interval. Failures do not wait for it.
constexpr Duration kPlanInterval = 200ms;
// The ticks also load the map and expire calls, whose timeouts do not follow the heartbeat interval.
constexpr Duration kMaxTickInterval = 100ms;
constexpr Duration kCheckpointInterval = 5s;
// Volumes are created without the missing disks once no disk has changed for this long.
constexpr Duration kCreationDelay = 10s;
constexpr Duration kRebalanceDelay = 60s;
constexpr Duration kRebalanceInterval = 2s;
constexpr Duration kTransferInterval = 10s;
constexpr Duration kMapResendInterval = 500ms;
constexpr Duration kAdminCallTimeout = 2s;
constexpr size_t kMaxAdminCallCount = 64;
constexpr size_t kMaxAuditCallCount = 256;
constexpr size_t kMaxReadCallCount = 1024;
constexpr Duration kReadCallTimeout = 1s;
// Reads share the event loop with failure detection. They take it in slices, and for a quarter of the time.
constexpr Duration kReadSliceDuration = 20ms;
constexpr int kReadPauseFactor = 3;
// A slice that a pause of the process has lengthened must not make the waiting reads expire.
constexpr Duration kMaxReadPause = 200ms;

bool is_audit_call(const wire::AdminCall& call) { return call.method() == "AuditTransfer"; }

tl::unexpected<Error> make_commit_error(const Error& error) {
  if (is_outcome_unknown(error))
    return make_error(ErrorCode::kUnknown, "the change is not confirmed: {}", error.message);
  // A resend cannot help an update that exceeds the store's size limit.
  return make_error(error.code == ErrorCode::kInvalidArgument ? error.code : ErrorCode::kUnavailable,
                    "the change was not applied: {}", error.message);
}

// Whether a current report arrived before another node's restart. Both nodes may have crashed together, and a
// failover to the one that stays down would make every recovery wait for it.
bool has_report_from_before_restart(const ReportTable& reports, Time now) {
  Time restart_time{};
  Time oldest_report_time = now;
  for (const auto& [node, record] : reports.get_records()) {
    if (reports.find_current_record(node, now) == nullptr) continue;
    oldest_report_time = std::min(oldest_report_time, record.receive_time);
    if (!record.former_process_ids.empty()) restart_time = std::max(restart_time, record.process_start_time);
  }
  return oldest_report_time < restart_time;
}

}  // namespace

Controller::Controller(ControllerOptions options, Runtime& runtime, Transport& transport,
                       MetadataStore& store, StateFile& state_file)
    : options_(std::move(options)),
      runtime_(runtime),
      transport_(transport),
      store_(store),
      follower_(
          runtime, transport, state_file,
          [this](const wire::MapUpdate& update) { handle_map_change(update); }, options_.features),
      writer_(runtime, store, follower_, options_.initial_map.settings().cluster_id()),
      reports_(timing_),
      detector_(options_.id, timing_),
      peers_(options_.id, timing_),
      resume_time_(runtime.now() + timing_.suspicion_timeout),
      last_tick_time_(runtime.now()),
      last_disk_change_time_(runtime.now()),
      next_report_time_(runtime.now()),
      next_plan_time_(runtime.now()),
      next_checkpoint_time_(runtime.now()),
      next_rebalance_time_(runtime.now()),
      next_transfer_time_(runtime.now()),
      latest_sample_time_(runtime.now()) {
  set_peer_addresses(transport_, options_.initial_map);
  store_.set_controllers(get_settings());
  runtime_.post(lifetime_.bind([this] { tick(); }));
}

const wire::ClusterSettings& Controller::get_settings() const {
  const wire::ClusterSettings* latest = follower_.find_latest_settings();
  return latest != nullptr ? *latest : options_.initial_map.settings();
}

ControllerStates Controller::get_controller_states(Time now) const {
  ControllerStates states{.voters = store_.list_voters(),
                          .live = peers_.get_live_controllers(now),
                          .voting = peers_.get_voting_controllers(now)};
  if (states.voters.empty()) states.voters = list_intended_voters(get_settings());
  // A report outlasts its process, whose successor does not vote yet.
  std::erase_if(states.voting, [&](PeerId id) {
    return transport_.find_connected_process(id) != reporting_processes_.at(id);
  });
  if (can_vote()) states.voting.insert(options_.id);
  // A report outlasts its sender's vote by up to two seconds.
  std::erase_if(states.voting, [&](PeerId id) { return !states.voters.contains(id); });
  return states;
}

bool Controller::is_removed(PeerId controller) const {
  return std::ranges::count(get_settings().removed_controllers(), controller) > 0;
}

void Controller::tick() {
  writer_.tick();
  refuse_expired_admin_calls();
  incidents_.observe_leadership(is_active(), peers_.find_active_controller(runtime_.now()) != 0, get_map(),
                                runtime_.now());
  controller_planner_.observe_controllers(get_map(), get_controller_states(runtime_.now()), runtime_.now());
  decide();
  if (runtime_.now() >= next_report_time_ && !is_removed(options_.id)) send_controller_report();
  transfer_leadership_if_due();
  last_tick_time_ = runtime_.now();
  Duration interval = std::min(timing_.heartbeat_interval / (store_.is_leader() ? 3 : 1), kMaxTickInterval);
  if (failover_ && failover_->failure_time > last_tick_time_)
    interval = std::min(interval, failover_->failure_time - last_tick_time_);
  runtime_.schedule(interval, lifetime_.bind([this] { tick(); }));
}

void Controller::send_controller_report() {
  next_report_time_ = runtime_.now() + timing_.heartbeat_interval * 9 / 10;
  wire::PeerMessage message;
  *message.mutable_controller_report() = peers_.make_report(get_map(), reports_, runtime_.now());
  message.mutable_controller_report()->set_is_active(is_active());
  message.mutable_controller_report()->set_is_voting(can_vote());
  message.mutable_controller_report()->set_max_feature_level(options_.features.max_level);
  *message.mutable_controller_report()->mutable_file_settings() = settings_.get_reported_values();
  for (const wire::NodeInfo& controller : get_settings().controllers()) {
    if (controller.id() != options_.id) transport_.send(controller.id(), Lane::kControl, message);
  }
}

void Controller::handle_message(PeerId sender, wire::PeerMessage& message) {
  switch (message.kind_case()) {
    case wire::PeerMessage::kNodeReport:
      return handle_node_report(sender, message);
    case wire::PeerMessage::kControllerReport:
      return handle_controller_report(sender, message.controller_report());
    case wire::PeerMessage::kMapUpdate:
      if (!is_map_outline(message.map_update())) return follower_.handle_update(sender, message.map_update());
      if (is_active() && message.map_update().revision() > offered_outline_.revision())
        offered_outline_ = message.map_update();
      return;
    case wire::PeerMessage::kMapRequest:
      return follower_.handle_request(sender, message.map_request());
    case wire::PeerMessage::kAdminCall:
      return handle_admin_call(sender, *message.mutable_admin_call());
    case wire::PeerMessage::kAdminReply:
      if (const PeerId peer = message.admin_reply().reply_peer(); peer != 0 && !is_controller(peer)) {
        transport_.send(peer, Lane::kData, message);
      }
      return;
    default:
      return;
  }
}

void Controller::handle_controller_report(PeerId sender, const wire::ControllerReport& report) {
  if (!is_controller(sender)) return;
  // No process sends it the map any more, so it would not learn of its removal.
  if (is_removed(sender)) return follower_.send_updates(sender, report.map_revision());
  peers_.add_report(sender, report, runtime_.now());
  reporting_processes_[sender] = transport_.find_connected_process(sender);
  follower_.observe_revision(sender, report.map_revision());
}

void Controller::handle_node_report(PeerId sender, wire::PeerMessage& message) {
  const wire::NodeReport& report = message.node_report();
  const NodeId node = report.node();
  const bool is_direct = sender == node;
  if (node == 0 || is_controller(node) || !reports_.add_report(report, is_direct, runtime_.now())) return;
  follower_.observe_revision(sender, report.map_revision());
  if (is_direct) update_lagging_node(report);
  const bool has_new_failure = std::ranges::any_of(report.disks(), [&](const wire::DiskReport& disk) {
    const wire::DiskInfo* row = get_map().find_disk(disk.id());
    return disk.is_failed() && row != nullptr && row->state() == wire::DISK_STATE_UP;
  });
  if (has_new_failure && writer_.can_commit()) decide();
  if (const PeerId target = peers_.find_relay_target(node, runtime_.now());
      target != 0 && !is_controller(sender)) {
    TWINSTORE_PROBE("controller.relay_report");
    transport_.send(target, Lane::kControl, message);
  }
}

void Controller::update_lagging_node(const wire::NodeReport& report) {
  if (report.map_revision() >= get_map().get_revision())
    return static_cast<void>(map_send_times_.erase(report.node()));
  // The active controller's push is usually in flight, and it gets the first chance to repeat it.
  const Time now = runtime_.now();
  const Duration active_delay = report.map_revision() == 0 ? 0ns : 2 * timing_.heartbeat_interval;
  const Duration delay = is_active() ? active_delay : timing_.suspicion_timeout / 2;
  Time& send_time = map_send_times_.try_emplace(report.node(), now + delay).first->second;
  if (now < send_time) return;
  send_time = now + kMapResendInterval;
  follower_.send_updates(report.node(), report.map_revision());
}

void Controller::handle_map_change(const wire::MapUpdate& update) {
  if (update.has_settings()) {
    settings_.apply_map();
    store_.set_controllers(get_settings());
  }
  const auto is_change = [](const wire::Event& event) { return event.code().starts_with("DISKS_"); };
  if (update.is_complete() || std::ranges::any_of(update.events(), is_change))
    last_disk_change_time_ = runtime_.now();
  degradation_.apply_update(update);
  const Timestamp sample = get_latest_sample(get_map().get_settings());
  if (std::exchange(latest_sample_, sample) != sample) latest_sample_time_ = runtime_.now();
}

bool Controller::is_behind_nodes() const {
  return get_map().get_revision() < follower_.get_persisted_revision() ||
         std::ranges::any_of(
             reports_.get_records(),
             [&](const auto& entry) {
               const wire::NodeReport& report = entry.second.report;
               return reports_.find_current_record(entry.first, runtime_.now()) != nullptr &&
                      std::max(report.map_revision(), report.persisted_map_revision()) >
                          get_map().get_revision();
             });
}

VolumeReports Controller::collect_volume_reports() const {
  VolumeReports volumes;
  for (const auto& [node, record] : reports_.get_records()) {
    for (const wire::VolumeReport& report : record.report.volumes()) {
      // A former owner's activation still counts, until the current owner reports a later epoch.
      const wire::VolumeInfo* volume = get_map().find_volume(report.id());
      if (volume == nullptr || report.epoch() > volume->config().epoch()) continue;
      if (report.epoch() == volume->config().epoch() && get_map().find_owner_node(report.id()) != node)
        continue;
      const wire::VolumeReport*& latest = volumes[report.id()];
      if (latest == nullptr || latest->epoch() < report.epoch()) latest = &report;
    }
  }
  return volumes;
}

Controller::DiskConditions Controller::list_disk_conditions(const ClusterView& view) {
  DiskConditions disks;
  disks.reserve(view.disks.size());
  for (const DiskView& disk : view.disks) disks.emplace_back(disk.condition, disk.incarnation);
  return disks;
}

void Controller::prepare_failover(Time now) {
  const std::optional<Time> failure_time = detector_.find_site_failure_time(get_map(), reports_);
  const Duration margin = timing_.get_site_timeout() / 2;
  if (!failure_time || now < *failure_time - margin || now > *failure_time + margin) return failover_.reset();
  if (failover_ && failover_->base_revision == get_map().get_revision() &&
      failover_->failure_time == failure_time)
    return;
  failover_.reset();
  if (now >= *failure_time) return;
  const ClusterView view = detector_.predict_site_failure(get_map(), reports_, now);
  failover_ = {
      get_map().get_revision(), *failure_time, list_disk_conditions(view),
      plan_revision(get_map(), view, collect_volume_reports(), {.wall_micros = runtime_.get_wall_micros()})};
  if (failover_->update.disks().empty()) failover_.reset();
}

void Controller::decide() {
  const Time now = runtime_.now();
  const Timing& timing = timing_;
  if (now - last_tick_time_ > timing.suspicion_timeout / 2) {
    // The silence of the nodes may be this process's own pause.
    TWINSTORE_PROBE("controller.resume_after_pause");
    resume_time_ = std::max(resume_time_, now + 2 * timing.heartbeat_interval);
  }
  if (now < resume_time_) return;
  const ClusterView view = detector_.assess_cluster(get_map(), reports_, now);
  if (peers_.should_await_relays(get_map(), reports_, is_active(), now) || !writer_.can_commit() ||
      is_behind_nodes())
    return;
  if (get_map().get_revision() == 0) {
    wire::MapUpdate update = options_.initial_map;
    update.set_is_complete(true);
    update.mutable_settings()->set_creation_micros(runtime_.get_wall_micros());
    update.mutable_settings()->set_format5_sample_count(kDaySampleCount);
    update.mutable_settings()->set_feature_level(options_.features.max_level);
    add_event(update, "CLUSTER_CREATED", fmt::format("Created a cluster of {} nodes", update.nodes_size()));
    return commit(std::move(update), [](Result<>) {});
  }

  DiskConditions disks = list_disk_conditions(view);
  prepare_failover(now);
  if (has_report_from_before_restart(reports_, now)) return;
  if (failover_ && failover_->disks == disks) {
    TWINSTORE_PROBE("controller.commit_prepared_failover");
    planned_disks_ = std::move(disks);
    next_plan_time_ = now + kPlanInterval;
    log_evictions(failover_->update, now);
    return commit(std::move(std::exchange(failover_, std::nullopt)->update), [](Result<>) {});
  }
  // A routine revision would outdate the prepared one, and might still be committing when that is due.
  const bool is_routine_due = now >= next_plan_time_ && !failover_;
  if (disks == planned_disks_ && !(is_routine_due && has_applied_call_since_plan_) &&
      try_advance_admin_call(view)) {
    has_applied_call_since_plan_ = true;
    return;
  }
  if (disks == planned_disks_ && !is_routine_due) return;
  if (auto update = plan_outline_merge(get_map(), std::exchange(offered_outline_, {})))
    return commit(std::move(*update), [](Result<>) {});
  if (std::optional<wire::MapUpdate> update = plan_inventories(get_map(), view)) {
    add_deferred_fences(get_map(), view, *update);
    return commit(std::move(*update), [](Result<>) {});
  }
  if (std::optional<wire::MapUpdate> update = plan_deferred_fences(get_map(), view))
    return commit(std::move(*update), [](Result<>) {});
  planned_disks_ = std::move(disks);
  has_applied_call_since_plan_ = false;
  const Duration calm_time = now - last_disk_change_time_;
  const PlanOptions plan{
      .wall_micros = runtime_.get_wall_micros(),
      .may_move = is_routine_due,
      .may_rebalance = is_routine_due && calm_time >= kRebalanceDelay && now >= next_rebalance_time_,
      .should_checkpoint = now >= next_checkpoint_time_,
      .may_create_without_all_disks = calm_time >= kCreationDelay};
  next_plan_time_ = now + kPlanInterval;
  if (plan.should_checkpoint) next_checkpoint_time_ = now + kCheckpointInterval;
  if (plan.may_rebalance) next_rebalance_time_ = now + kRebalanceInterval;
  wire::MapUpdate update = plan_revision(get_map(), view, collect_volume_reports(), plan);
  if (is_routine_due) split_planner_.add_changes(get_map(), view, settings_.get_settings(), now, update);
  add_timestamp_sample_if_due(update, now);
  raise_timestamp_floor(update, now);
  settings_planner_.add_changes(get_map(), reports_, calm_time >= kCreationDelay, now, update);
  controller_planner_.add_changes(get_map(), get_controller_states(now), update);
  if (incidents_.is_sample_due(now))
    incidents_.add_events(get_map(), get_status({}), reports_, now, plan.wall_micros, update);
  log_evictions(update, now);
  if (update.ByteSizeLong() > 0) commit(std::move(update), [](Result<>) {});
}

std::optional<Timestamp> Controller::find_lowest_timestamp(Time now) const {
  std::optional<Timestamp> lowest;
  for (const auto& [id, node] : get_map().get_nodes()) {
    if (const NodeRecord* record = reports_.find_current_record(id, now))
      lowest = std::min(lowest.value_or(UINT64_MAX), record->report.timestamp());
  }
  return lowest;
}

void Controller::add_timestamp_sample_if_due(wire::MapUpdate& update, Time now) const {
  if (now - latest_sample_time_ < options_.timestamp_sample_interval) return;
  // The lowest, because a node that is cut off from the others does not follow their clocks.
  const std::optional<Timestamp> lowest = find_lowest_timestamp(now);
  if (!lowest) return;
  if (!update.has_settings()) *update.mutable_settings() = get_map().get_settings();
  add_timestamp_sample(*update.mutable_settings(), *lowest, settings_.get_settings().outcome_retention);
}

void Controller::raise_timestamp_floor(wire::MapUpdate& update, Time now) const {
  // Scans of a last copy wait for this revision anyway. With the floor in it, they rarely need another.
  const bool sets_absent_version = std::ranges::any_of(update.volumes(), [](const wire::VolumeInfo& volume) {
    return volume.config().first_absent_version() != 0;
  });
  Timestamp floor = sets_absent_version ? find_lowest_timestamp(now).value_or(0) : 0;
  for (const auto& [id, node] : get_map().get_nodes()) {
    if (const NodeRecord* record = reports_.find_current_record(id, now))
      floor = std::max(floor, record->report.required_timestamp_floor());
  }
  if (floor <= get_timestamp_floor(get_map().get_settings())) return;
  if (!update.has_settings()) *update.mutable_settings() = get_map().get_settings();
  update.mutable_settings()->set_timestamp_floor(floor);
}

void Controller::log_evictions(const wire::MapUpdate& update, Time now) const {
  std::set<NodeId> nodes;
  for (const wire::DiskInfo& disk : update.disks()) {
    const bool is_evicted =
        disk.state() == wire::DISK_STATE_DOWN && get_map().get_disk(disk.id()).state() == wire::DISK_STATE_UP;
    if (!is_evicted || !nodes.insert(disk.node()).second) continue;
    spdlog::warn("evicting disks of {} ({}): {}", get_map().get_node(disk.node()).name(), disk.state_reason(),
                 reports_.describe_node(disk.node(), now));
  }
}

void Controller::commit(wire::MapUpdate update, Completion<> done, bool should_resolve) {
  incidents_.add_time_evidence(get_map(), runtime_.get_wall_micros(), update);
  writer_.commit(
      std::move(update),
      [this, base = get_map().get_revision(), done = std::move(done)](Result<> result) {
        if (!result) {
          planned_disks_.clear();
          return done(std::move(result));
        }
        for (const auto& [id, node] : get_map().get_nodes()) {
          // A node that does not report gets the update from its peers, or when it reports again.
          if (reports_.find_current_record(id, runtime_.now()) != nullptr) follower_.send_updates(id, base);
        }
        for (const wire::NodeInfo& controller : get_settings().controllers()) {
          if (controller.id() != options_.id) follower_.send_updates(controller.id(), base);
        }
        done({});
      },
      should_resolve);
}

void Controller::transfer_leadership_if_due() {
  const Time now = runtime_.now();
  if (!writer_.can_commit() || now < next_transfer_time_) return;
  const PeerId target = peers_.choose_better_leader(get_map(), now);
  if (target == 0) return;
  TWINSTORE_PROBE("controller.transfer_leadership");
  spdlog::info("handing leadership to controller {}", target);
  next_transfer_time_ = now + kTransferInterval;
  store_.transfer_leadership(target);
}

bool Controller::is_map_unconfirmed() const {
  // A controller that hears no active one may have just become isolated.
  return !writer_.is_map_confirmed() || (!is_active() && peers_.find_active_controller(runtime_.now()) == 0);
}

v1::GetStatusResponse Controller::get_status(const v1::GetStatusRequest& request) const {
  const Time now = runtime_.now();
  ControllerStates controllers = get_controller_states(now);
  StatusEvidence evidence{
      .live_controllers = peers_.get_versions(now),
      .voters = std::move(controllers.voters),
      .changing_voter = store_.find_changing_voter(),
      .voting_controllers = std::move(controllers.voting),
      .heard_controllers = peers_.get_heard_controllers(now),
      .duplicate_peers = transport_.list_duplicate_peers(),
      .active_controller = is_active() ? options_.id : peers_.find_active_controller(now),
      .has_map_conflict = follower_.has_conflict() || writer_.has_conflict(),
      .is_map_unconfirmed = is_map_unconfirmed(),
      .degraded_durations = degradation_.get_durations(),
      .get_min_age =
          [&](Timestamp timestamp) { return reports_.get_timestamp_timer().get_min_age(timestamp, now); },
      .slow_sites = detector_.get_site_monitor().describe_slow_sites(now)};
  for (const auto& [id, version] : evidence.live_controllers) {
    if (const wire::ControllerReport* report = peers_.find_current_report(id, now))
      evidence.controller_reports[id] = *report;
  }
  wire::ControllerReport& own_report = evidence.controller_reports[options_.id];
  own_report.set_map_revision(get_map().get_revision());
  own_report.set_max_feature_level(options_.features.max_level);
  *own_report.mutable_file_settings() = settings_.get_reported_values();
  for (const auto& [id, node] : get_map().get_nodes()) {
    if (const NodeRecord* record = reports_.find_current_record(id, now))
      evidence.node_reports[id] = &record->report;
  }
  return build_status(get_map(), evidence, request);
}

void Controller::handle_admin_call(PeerId sender, wire::AdminCall& call) {
  const PeerId other_active = is_active() ? 0 : peers_.find_active_controller(runtime_.now());
  const PeerId target = call.has_ticket() ? call.ticket().controller() : other_active;
  if (is_controller(target) && target != options_.id && !is_controller(sender)) {
    wire::PeerMessage message;
    call.set_reply_peer(sender);
    *message.mutable_admin_call() = std::move(call);
    return transport_.send(target, Lane::kControl, message);
  }
  // A node sends this before a change, to find a controller that can make it.
  if (call.method() == "Ping" && !is_active())
    return send_admin_reply(sender, call,
                            make_error(ErrorCode::kUnavailable, "this controller knows no active one"));
  if (call.method() == "Ping")
    return send_admin_reply(sender, call, tickets_.issue_ticket().SerializeAsString());
  if (call.method() == "GetStatus" || call.method() == "ListEvents")
    return queue_read(sender, std::move(call));
  if (call.method() == "ListTokens") {
    // The reply cannot mark the list as outdated, and a quorum elsewhere may have changed the tokens.
    return writer_.refresh_map([this, sender, call](const Result<>& result) {
      if (!result) return send_admin_reply(sender, call, tl::unexpected(result.error()));
      queue_read(sender, call);
    });
  }
  const std::optional<Time> expiry_time = tickets_.accept_call(call);
  if (!expiry_time) return;
  if (other_active != 0)
    return send_admin_reply(sender, call,
                            make_error(ErrorCode::kUnavailable, "another controller has become active"));
  // Any token may add an audit event, which must not take the place of an operator's change.
  const size_t waiting_count = std::ranges::count_if(admin_calls_, [&](const PendingAdminCall& other) {
    return is_audit_call(other.call) == is_audit_call(call);
  });
  if (waiting_count >= (is_audit_call(call) ? kMaxAuditCallCount : kMaxAdminCallCount)) {
    return send_admin_reply(
        sender, call,
        make_error(ErrorCode::kResourceExhausted, "{} administrative changes are waiting", waiting_count));
  }
  PendingAdminCall pending{sender, std::move(call), runtime_.now() + kAdminCallTimeout};
  if (is_destructive_call(pending.call)) {
    pending.barrier = {.time = runtime_.now()};
    pending.deadline += get_evidence_timeout(timing_);
  }
  pending.deadline = std::min(pending.deadline, *expiry_time);
  admin_calls_.push_back(std::move(pending));
}

void Controller::queue_read(PeerId sender, wire::AdminCall call, bool is_map_refreshed) {
  if (read_calls_.size() >= kMaxReadCallCount) {
    return send_admin_reply(
        sender, call,
        make_error(ErrorCode::kResourceExhausted, "{} administrative reads are waiting", read_calls_.size()));
  }
  read_calls_.push_back({sender, std::move(call), runtime_.now() + kReadCallTimeout, is_map_refreshed});
  // With more calls, a timer is already set.
  if (read_calls_.size() == 1) serve_reads();
}

Controller::ReadResponse Controller::make_read_response(const wire::AdminCall& call) const {
  if (call.method() == "GetStatus") {
    const auto request = parse_admin_request<v1::GetStatusRequest>(call);
    if (!request) return {tl::unexpected(request.error())};
    const v1::GetStatusResponse status = get_status(*request);
    return {status.SerializeAsString(),
            !status.is_map_unconfirmed() && status.summary().unavailable_count() > 0};
  }
  if (call.method() == "ListEvents") {
    const auto serve = [&](const auto& request) {
      return list_events(get_map(), is_map_unconfirmed(), request).SerializeAsString();
    };
    return {parse_admin_request<v1::ListEventsRequest>(call).map(serve)};
  }
  return {list_tokens(get_map()).SerializeAsString()};
}

void Controller::answer_read(const PendingAdminCall& pending, const ReadResponse& response) {
  if (!response.reports_outage || pending.is_map_refreshed)
    return send_admin_reply(pending.sender, pending.call, response.bytes);
  // An isolated controller sees the same outage, and leads until its etcd member steps down. Only a quorum
  // that answers after the outage was seen rules that out. A failed load marks the next response as
  // unconfirmed.
  TWINSTORE_PROBE("controller.confirm_outage");
  writer_.refresh_map([this, pending](const Result<>&) {
    runtime_.post(lifetime_.bind([this, pending] { queue_read(pending.sender, pending.call, true); }));
  });
}

void Controller::serve_reads() {
  const Time start_time = runtime_.now();
  if (start_time >= next_read_time_) {
    const wire::AdminCall first = read_calls_.front().call;
    const ReadResponse response = make_read_response(first);
    const Time end_time = runtime_.now() + kReadSliceDuration;
    for (PendingAdminCall& pending : std::exchange(read_calls_, {})) {
      if (pending.call.method() == first.method() && pending.call.request() == first.request() &&
          runtime_.now() < end_time) {
        answer_read(pending, response);
      } else if (start_time >= pending.deadline) {
        send_admin_reply(pending.sender, pending.call,
                         make_error(ErrorCode::kResourceExhausted,
                                    "the controller is busy with other administrative reads"));
      } else {
        read_calls_.push_back(std::move(pending));
      }
    }
    next_read_time_ =
        runtime_.now() + std::min(kReadPauseFactor * (runtime_.now() - start_time), kMaxReadPause);
  }
  if (!read_calls_.empty())
    runtime_.schedule(std::max(0ns, next_read_time_ - runtime_.now()),
                      lifetime_.bind([this] { serve_reads(); }));
}

void Controller::refuse_expired_admin_calls() {
  for (PendingAdminCall& pending : std::exchange(admin_calls_, {})) {
    if (runtime_.now() < pending.deadline) {
      admin_calls_.push_back(std::move(pending));
    } else {
      send_admin_reply(pending.sender, pending.call,
                       make_error(ErrorCode::kUnavailable, "no controller can change the cluster map now"));
    }
  }
}

bool Controller::try_advance_admin_call(const ClusterView& view) {
  for (size_t index = 0; index < admin_calls_.size(); ++index) {
    std::optional<EvidenceBarrier>& barrier = admin_calls_[index].barrier;
    if (!barrier) {
      apply_admin_call(index, view);
      return true;
    }
    if (barrier->revision == 0) {
      barrier->revision = get_map().get_revision() + 1;
      commit({}, [](Result<>) {});
      return true;
    }
    if (get_map().get_revision() < barrier->revision) continue;
    ClusterView fresh_view = view;
    if (discard_earlier_evidence(get_map(), reports_, *barrier, fresh_view) ||
        runtime_.now() >= barrier->time + get_evidence_timeout(timing_)) {
      apply_admin_call(index, fresh_view);
      return true;
    }
  }
  return false;
}

void Controller::apply_admin_call(size_t index, const ClusterView& view) {
  const bool is_audit = is_audit_call(admin_calls_[index].call);
  wire::MapUpdate update;
  std::vector<Completion<>> replies;
  size_t next_index = 0;
  for (PendingAdminCall& pending : std::exchange(admin_calls_, {})) {
    if (next_index++ != index && !(is_audit && is_audit_call(pending.call))) {
      admin_calls_.push_back(std::move(pending));
    } else if (Completion<> reply = plan_admin_call(view, pending, update)) {
      replies.push_back(std::move(reply));
    }
  }
  if (replies.empty()) return;
  auto send_replies = [replies = std::move(replies)](const Result<>& result) {
    for (const Completion<>& reply : replies) reply(result);
  };
  // A client resends a change only after a refusal.
  commit(std::move(update), std::move(send_replies), /*should_resolve=*/true);
}

Result<AdminChange> Controller::plan_change(const ClusterView& view, const wire::AdminCall& call) const {
  const Time now = runtime_.now();
  if (call.method() == "SetSettings") return plan_settings_change(get_map(), reports_, call, now);
  if (call.method() == "FinalizeUpgrade")
    return plan_upgrade_finalization(get_map(), reports_, peers_, options_.id, options_.features.max_level,
                                     call, now);
  if (is_controller_change(call)) return plan_controller_change(get_map(), get_controller_states(now), call);
  return plan_admin_change(get_map(), view, call);
}

Completion<> Controller::plan_admin_call(const ClusterView& view, const PendingAdminCall& pending,
                                         wire::MapUpdate& update) {
  Result<AdminChange> change = plan_change(view, pending.call);
  if (!change) {
    send_admin_reply(pending.sender, pending.call, tl::unexpected(change.error()));
    return nullptr;
  }
  v1::ChangeResponse response = std::move(change->response);
  response.set_description(change->description);
  if (change->is_dry_run) {
    send_admin_reply(pending.sender, pending.call, response.SerializeAsString());
    return nullptr;
  }
  response.set_map_revision(get_map().get_revision() + 1);
  update.MergeFrom(change->update);
  if (!change->event_code.empty())
    add_event(update, change->event_code, change->description).set_token_name(pending.call.token_name());
  return [this, pending, response](const Result<>& result) {
    if (result) return send_admin_reply(pending.sender, pending.call, response.SerializeAsString());
    send_admin_reply(pending.sender, pending.call, make_commit_error(result.error()));
  };
}

void Controller::send_admin_reply(PeerId sender, const wire::AdminCall& call, Result<std::string> response) {
  wire::PeerMessage message;
  wire::AdminReply& reply = *message.mutable_admin_reply();
  reply.set_call_id(call.call_id());
  reply.set_reply_peer(call.reply_peer());
  if (response) {
    reply.set_response(std::move(*response));
  } else {
    reply.set_error_code(static_cast<uint32_t>(response.error().code));
    reply.set_error_message(response.error().message);
  }
  transport_.send(sender, Lane::kData, message);
}

}  // namespace twinstore
