#include "controller/etcd/supervisor.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

#include "common/check.h"
#include "common/map_settings.h"
#include "controller/etcd/voter_record.h"

namespace twinstore {
namespace {

constexpr Duration kTickInterval = 50ms;
// A status that has not changed is repeated this often, except by the leader's supervisor, whose silence is
// the first sign of an election.
constexpr Duration kStatusRepeatInterval = 200ms;
static_assert(4 * kStatusRepeatInterval < kPresenceTimeout && 4 * kTickInterval <= kLeaderSilenceTimeout);
// A status request costs etcd 1 ms of CPU, and a linearizable read costs all members together 2.5 ms. Both
// are frequent only while the leader may change.
constexpr Duration kStatusInterval = 25ms;
constexpr Duration kSettledStatusInterval = 250ms;
constexpr Duration kSummaryInterval = 100ms;
constexpr Duration kSettledSummaryInterval = 400ms;
constexpr Duration kProbeTimeout = 500ms;
// How long a successful probe counts.
constexpr Duration kProbeValidity = 1s;
static_assert(kSettledSummaryInterval + kSummaryInterval + kProbeTimeout <= kProbeValidity);
// Longer than an election and than a new connection between supervisors, so that neither is taken for the
// loss of the quorum.
constexpr Duration kResumeDelay = 1500ms;
// An unverified member runs this much longer than its start rule holds.
constexpr Duration kVerificationTimeout = 10s;
// A joining etcd waits up to 20 s for each member that does not answer.
constexpr Duration kJoinTimeout = 90s;
constexpr Duration kHangTimeout = 15s;
constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 5s;
constexpr Duration kEnvironmentCheckInterval = 2s;
// See ChildProcess::poll_exit_code().
constexpr int kFirstSignalExitCode = 128;
// etcd preallocates two log segments, and a failed allocation returns its space. With room for less than
// both, its exit may be due to ENOSPC.
constexpr uintmax_t kLogSegmentBytes = 64'000'000;

}  // namespace

EtcdSupervisor::EtcdSupervisor(const ProcessConfig& config, std::unique_ptr<MemberDirectory> directory,
                               EtcdHost& host, Runtime& runtime, Transport& transport, HttpClient& http)
    : config_(config),
      id_(get_controller_spec(config).id),
      host_(host),
      roster_(make_controller_roster(config.topology)),
      directory_(std::move(directory)),
      runtime_(runtime),
      transport_(transport),
      client_(http, get_etcd_client_url(get_controller_spec(config))),
      store_(runtime, client_),
      collector_(roster_, config.topology.nodes.size()),
      membership_(runtime, transport, client_, roster_, std::bind_front(&EtcdSupervisor::adopt_state, this)),
      space_(runtime, client_),
      sync_monitor_(runtime, client_),
      attempt_id_(runtime.generate_random()),
      wal_(host_.read_wal(directory_->get_etcd_path())),
      decided_at_(runtime.now()) {
  reload_credentials();
  host_.set_peers(roster_.controllers);
  runtime_.post(lifetime_.bind([this] { run_tick(); }));
}

void EtcdSupervisor::set_controllers(const wire::ClusterSettings& settings) {
  roster_ = make_controller_roster(config_.topology, settings);
  host_.set_peers(roster_.controllers);
  const Settings values =
      settings.values().empty() ? config_.topology.settings.values : parse_settings(settings.values());
  collector_.set_node_report_interval(values.timing.heartbeat_interval);
}

std::set<PeerId> EtcdSupervisor::list_voters() const { return list_possible_voters(directory_->get_state()); }

PeerId EtcdSupervisor::find_changing_voter() const { return get_changing_voter(directory_->get_state()); }

void EtcdSupervisor::reload_credentials() {
  const Result<> installed = host_.install_credentials();
  has_credentials_ |= installed.has_value();
  if (!installed) spdlog::error("etcd's certificates were not updated: {}", installed.error().message);
}

bool EtcdSupervisor::is_serving() const {
  return member_ && member_->phase == wire::MEMBER_PHASE_VERIFIED && !directory_->get_state().is_recovering();
}

bool EtcdSupervisor::is_member_leader() const {
  return is_serving() && runtime_.now() < member_->status_expires_at &&
         member_->status.leader_id == member_->status.member_id;
}

bool EtcdSupervisor::is_leader() const { return is_serving() && selector_.is_selected(is_member_leader()); }

void EtcdSupervisor::transfer_leadership(PeerId controller) {
  if (controller == id_ || !is_member_leader() || member_->is_transferring) return;
  // etcd drops proposals while it waits for the target, so an absent target would stall commits.
  const StartEvidence evidence = collector_.collect_evidence(runtime_.now(), make_status());
  const auto target = evidence.present.find(controller);
  if (target == evidence.present.end() || !target->second.has_quorum() || target->second.member_id() == 0)
    return;
  member_->is_transferring = true;
  client_.transfer_leadership(target->second.member_id(),
                              member_->lifetime.bind([this](const Result<>& result) {
                                member_->is_transferring = false;
                                member_->next_settled_poll_at = {};
                                if (!result)
                                  spdlog::warn("etcd leadership transfer failed: {}", result.error().message);
                              }));
}

template <typename T>
bool EtcdSupervisor::refuse_unless_serving(Completion<T>& done) {
  if (is_serving()) return false;
  runtime_.post([done = std::move(done)] {
    done(make_error(ErrorCode::kUnavailable, "the etcd member has not joined a quorum"));
  });
  return true;
}

void EtcdSupervisor::load(Revision known, Completion<std::vector<wire::MapUpdate>> done) {
  if (!refuse_unless_serving(done)) store_.load(known, std::move(done));
}

void EtcdSupervisor::commit(wire::MapUpdate update, Completion<> done) {
  if (refuse_unless_serving(done)) return;
  selector_.record_commit(runtime_.now(), update.revision());
  store_.commit(update, std::move(done));
}

void EtcdSupervisor::compact(wire::MapUpdate complete, Completion<> done) {
  if (!refuse_unless_serving(done)) store_.compact(complete, std::move(done));
}

wire::SupervisorStatus EtcdSupervisor::make_status() const {
  const Time now = runtime_.now();
  wire::SupervisorStatus status;
  status.set_controller(id_);
  status.set_attempt_id(attempt_id_);
  *status.mutable_state() = directory_->get_state();
  const EtcdWalSummary& wal = member_ && member_->phase == wire::MEMBER_PHASE_VERIFIED ? member_->wal : wal_;
  status.set_log_term(wal.log_term);
  status.set_log_index(wal.log_index);
  status.set_log_member_id(wal.member_id);
  status.set_log_commit_index(wal.commit_index);
  status.set_term(std::max(wal_.term, member_ ? member_->status.term : 0));
  status.set_needs_replacement(needs_replacement_);
  status.set_is_log_trusted(is_log_trusted_);
  if (first_resumed_at_) status.set_resume_duration_ms((now - *first_resumed_at_) / 1ms);
  if (now < confirmation_expires_at_) {
    status.mutable_confirmed_attempts()->Add(confirmed_attempts_.begin(), confirmed_attempts_.end());
  }
  if (!member_) {
    std::string& reason = *status.mutable_reason() = decision_.reason;
    if (needs_replacement_)
      reason += "; its data is damaged or outdated, or etcd exited by itself (see etcd.log)";
    if (!recovery_failure_.empty()) reason += "; " + recovery_failure_;
    status.set_is_join_requested(decision_.action == StartAction::kJoin && now >= next_start_at_);
    return status;
  }
  status.set_phase(member_->phase);
  if (has_slow_disk())
    status.set_reason(fmt::format("its disk is too slow for an election: a sync takes over {} ms",
                                  kEtcdElectionTimeout / 1ms));
  if (is_superseded_)
    status.set_reason(
        "nodes follow a later generation; start the controller on which `twinstore controller recover` ran, "
        "or run it again");
  status.set_has_quorum(is_serving() && now < member_->quorum_expires_at);
  status.set_member_id(member_->status.member_id);
  status.set_applied_index(member_->status.applied_index);
  if (now < member_->status_expires_at) status.set_leader_id(member_->status.leader_id);
  return status;
}

void EtcdSupervisor::run_tick() {
  const Time now = runtime_.now();
  if (const std::optional<int> exit_code = member_ ? member_->process->poll_exit_code() : std::nullopt)
    handle_member_exit(*exit_code);
  const StartEvidence evidence = collector_.collect_evidence(now, make_status());
  selector_.observe_evidence(now, evidence, is_member_leader());
  is_superseded_ = is_superseded(evidence);

  if (promise_round_) request_promises();
  if (map_search_) {
    advance_map_search(evidence);
  } else if (!member_) {
    consider_start(collector_.add_relayed_statuses(now, evidence));
  } else if (member_->phase != wire::MEMBER_PHASE_VERIFIED) {
    supervise_unverified_member(collector_.add_relayed_statuses(now, evidence));
  } else if (directory_->get_state().is_recovering()) {
    advance_recovery();
  } else {
    update_running_wal(collector_.add_relayed_statuses(now, evidence));
    supervise_verified_member(evidence);
  }

  send_status(evidence);
  host_.rotate_log();
  runtime_.schedule(kTickInterval, lifetime_.bind([this] { run_tick(); }));
}

void EtcdSupervisor::send_status(const StartEvidence& evidence) {
  wire::PeerMessage message;
  *message.mutable_supervisor_status() = make_status();
  const std::string bytes = message.SerializeAsString();
  if (std::exchange(sent_status_, bytes) == bytes && runtime_.now() < next_status_at_ && !is_member_leader())
    return;
  next_status_at_ = runtime_.now() + kStatusRepeatInterval;
  // A controller that an outdated roster lacks is answered on the connection that it has dialled.
  std::set<PeerId> receivers;
  for (const auto& [id, site] : evidence.controller_sites) receivers.insert(id);
  for (const auto& [id, status] : evidence.present) receivers.insert(id);
  for (const PeerId receiver : receivers) {
    if (receiver != id_) transport_.send(receiver, Lane::kControl, message);
  }
}

void EtcdSupervisor::handle_member_exit(int exit_code) {
  // etcd exits by itself if its data is damaged, if it has been removed, or if its machine fails it.
  needs_replacement_ |= exit_code < kFirstSignalExitCode && host_.has_free_bytes(2 * kLogSegmentBytes) &&
                        host_.check_environment().has_value();
  stop_member(fmt::format("it exited with code {}; see {}", exit_code, get_etcd_log_path(config_).string()));
}

void EtcdSupervisor::supervise_unverified_member(const StartEvidence& evidence) {
  const StartAction action = decide_start(evidence).action;
  const Time extended_deadline = runtime_.now() + kVerificationTimeout;
  if (member_->phase != wire::MEMBER_PHASE_JOINING) {
    if (action == StartAction::kBootstrap || action == StartAction::kResume)
      member_->deadline = extended_deadline;
  } else if (wal_.log_index > 0) {
    // If the quorum is lost, its resumption needs this member's log, which counts only once the member stops.
    member_->deadline =
        std::min(extended_deadline,
                 action == StartAction::kJoin ? member_->started_at + kJoinTimeout : member_->deadline);
  }
  if (runtime_.now() >= member_->deadline) stop_member("it did not join a quorum in time");
}

void EtcdSupervisor::supervise_verified_member(const StartEvidence& evidence) {
  sync_monitor_.sample_syncs(member_->status.applied_index);
  if (evidence.present.at(id_).has_quorum()) {
    member_->hung_tick_count = 0;
    space_.reclaim_space(member_->status);
    return advance_membership(evidence);
  }
  // A member that answers, and lacks a quorum because the others do, has nothing to gain from a restart.
  const bool is_hung = runtime_.now() >= member_->status_expires_at || check_replacement(evidence);
  member_->hung_tick_count = is_hung ? member_->hung_tick_count + 1 : 0;
  if (member_->hung_tick_count != kHangTimeout / kTickInterval) return;
  spdlog::warn("killing the etcd member, which has served no read for {} s", kHangTimeout / 1s);
  // A later tick sees the exit. Waiting for it here would block this process on a hung disk.
  member_->process->send_signal(SIGKILL);
}

void EtcdSupervisor::advance_membership(StartEvidence evidence) {
  const Time now = runtime_.now();
  if (selector_.has_rival_writer(now)) {
    if (selector_.is_substitute()) return membership_.remove_unheard_leader(evidence);
    // It is one of these. They get a vote again once they are heard.
    std::erase_if(evidence.intended_voters, [&](PeerId id) { return !evidence.present.contains(id); });
  }
  if (!is_member_leader() || selector_.is_isolation_unconfirmed(now)) return;
  // With an outdated roster, a new leader would undo the changes of its predecessor.
  membership_.advance_membership(evidence, roster_.revision == member_->summary.controllers_revision);
}

// A member that is to resume needs the end of this one's log if the applied index may mislead it: a leader
// that has stopped may have committed later entries and come back without them, and a stopped member with
// later entries would take this one for lagging. The read blocks, and is repeated only when a controller
// appears, disappears or restarts.
void EtcdSupervisor::update_running_wal(const StartEvidence& evidence) {
  uint64_t stopped_log_index = 0;
  bool has_quorum = false;
  bool is_leader_running = false;
  for (const auto& [id, status] : evidence.present) {
    const bool is_running = status.phase() == wire::MEMBER_PHASE_VERIFIED;
    if (!is_running) stopped_log_index = std::max(stopped_log_index, status.log_index());
    has_quorum |= status.has_quorum();
    is_leader_running |= is_running && status.member_id() == member_->last_leader_id;
  }
  const bool is_needed =
      !has_quorum && stopped_log_index > (is_leader_running ? member_->status.applied_index : 0);
  const std::string code = is_needed ? make_evidence_code(evidence) : "";
  if (std::exchange(member_->wal_evidence_code, code) == code) return;
  member_->wal = code.empty() ? EtcdWalSummary() : host_.read_wal(directory_->get_etcd_path());
}

void EtcdSupervisor::consider_start(const StartEvidence& evidence) {
  const Time now = runtime_.now();
  const wire::SupervisorState& state = directory_->get_state();
  StartDecision decision = state.is_recovering()
                               ? StartDecision{StartAction::kResume, "an operator forced a recovery"}
                               : decide_start(evidence);
  if (decision.action == StartAction::kJoin && is_addition_postponed(evidence))
    decision.reason =
        "its vote would leave no quorum after the loss of its site; it waits for a witness or a controller "
        "of the other site, or for a voter of its own to leave";
  if (state.is_extracting())
    decision = {StartAction::kWait,
                "a forced recovery was interrupted; run `twinstore controller recover` again"};
  if (decision.action != StartAction::kWait && now >= next_environment_check_at_) {
    next_environment_check_at_ = now + kEnvironmentCheckInterval;
    environment_ = host_.check_environment();
    if (environment_ && !has_credentials_) {
      environment_ = host_.install_credentials();
      has_credentials_ = environment_.has_value();
    }
    // It counts as stalled, so that other members resume in its place.
    if (!environment_ && decision.action == StartAction::kResume && !first_resumed_at_)
      first_resumed_at_ = now;
  }
  if (!environment_) decision = {StartAction::kWait, environment_.error().message};
  if (decision.action != decision_.action) decided_at_ = now;
  if (decision.reason != decision_.reason) spdlog::info("etcd member is stopped: {}", decision.reason);
  decision_ = std::move(decision);
  if (now < next_start_at_) return;

  EtcdLaunch launch{.initial_cluster = make_initial_cluster()};
  if (decision_.action == StartAction::kBootstrap) {
    launch.is_new_cluster = true;
    start_member(wire::MEMBER_PHASE_BOOTSTRAPPING, launch);
  } else if (state.is_recovering()) {
    start_recovering_member();
  } else if (decision_.action == StartAction::kResume && now - decided_at_ >= kResumeDelay) {
    restart_member(wire::MEMBER_PHASE_RESUMING, get_resume_term(evidence), wal_.member_id);
  }
}

// etcd ignores it if the member has data.
std::string EtcdSupervisor::make_initial_cluster() const {
  std::vector<std::string> entries;
  for (const ControllerSpec& controller : config_.topology.controllers) {
    // An added controller may have the address of a removed one, which stays in the topology.
    if (directory_->get_state().generation() > 0 && controller.id != id_) continue;
    entries.push_back(format_cluster_entry(controller.name, get_etcd_peer_url(controller)));
  }
  return absl::StrJoin(entries, ",");
}

void EtcdSupervisor::start_member(wire::MemberPhase phase, EtcdLaunch launch) {
  launch.generation = std::max<uint64_t>(directory_->get_state().generation(), 1);
  auto process = host_.start_process(directory_->get_etcd_path(), std::move(launch));
  if (!process) return stop_member(process.error().message);
  spdlog::info("etcd member started as process {} in phase {}", (*process)->get_pid(),
               wire::MemberPhase_Name(phase));
  if (phase != wire::MEMBER_PHASE_RESUMING) {
    first_resumed_at_.reset();
  } else if (!first_resumed_at_) {
    first_resumed_at_ = runtime_.now();
  }
  member_.emplace();
  member_->process = std::move(*process);
  member_->phase = phase;
  member_->started_at = runtime_.now();
  member_->deadline =
      runtime_.now() + (phase == wire::MEMBER_PHASE_JOINING ? kJoinTimeout : kVerificationTimeout);
  poll_status();
  poll_summary();
}

void EtcdSupervisor::stop_member(const std::string& cause) {
  spdlog::warn("etcd member stopped: {}", cause);
  const Time now = runtime_.now();
  const bool was_stable =
      member_ && member_->phase == wire::MEMBER_PHASE_VERIFIED && now - member_->started_at > kMaxBackoff;
  backoff_ = was_stable ? kMinBackoff : std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  next_start_at_ = now + backoff_;
  next_environment_check_at_ = now;
  const uint64_t known_index = std::max(wal_.commit_index, member_ ? member_->status.applied_index : 0);
  member_.reset();
  attempt_id_ = runtime_.generate_random();
  wal_ = host_.read_wal(directory_->get_etcd_path());
  if (is_log_trusted_ && (wal_.log_index < known_index || directory_->is_log_directory_replaced())) {
    spdlog::warn(
        "the etcd member's data was replaced or rolled back: its log ends at index {}, and had reached {}",
        wal_.log_index, known_index);
    is_log_trusted_ = false;
  }
  decision_ = {StartAction::kWait, cause};
}

void EtcdSupervisor::poll_status() {
  const Time now = runtime_.now();
  if (now < member_->next_settled_poll_at &&
      collector_.is_leader_settled(now, member_->status.leader_id, member_->status.member_id)) {
    return runtime_.schedule(kStatusInterval, member_->lifetime.bind([this] { poll_status(); }));
  }
  member_->next_settled_poll_at = now + kSettledStatusInterval;
  client_.get_status(kProbeTimeout, member_->lifetime.bind([this](const Result<EtcdMemberStatus>& status) {
    if (status) {
      member_->status = *status;
      if (status->leader_id != 0) member_->last_leader_id = status->leader_id;
      member_->status_expires_at = runtime_.now() + kProbeValidity;
    }
    runtime_.schedule(kStatusInterval, member_->lifetime.bind([this] { poll_status(); }));
  }));
}

void EtcdSupervisor::poll_summary() {
  const Time now = runtime_.now();
  if (now < member_->next_summary_poll_at &&
      collector_.is_leader_settled(now, member_->status.leader_id, member_->status.member_id)) {
    return runtime_.schedule(kSummaryInterval, member_->lifetime.bind([this] { poll_summary(); }));
  }
  member_->next_summary_poll_at = {};
  store_.read_summary(kProbeTimeout, member_->lifetime.bind([this, now](const Result<MapSummary>& summary) {
    if (summary) {
      member_->next_summary_poll_at = now + kSettledSummaryInterval;
      handle_summary(*summary);
    }
    runtime_.schedule(kSummaryInterval, member_->lifetime.bind([this] { poll_summary(); }));
  }));
}

// A learner refuses linearizable reads, so a summary proves that the member is a voter and has caught up.
void EtcdSupervisor::handle_summary(const MapSummary& summary) {
  member_->summary = summary;
  member_->quorum_expires_at = runtime_.now() + kProbeValidity;
  if (member_->phase != wire::MEMBER_PHASE_VERIFIED) {
    spdlog::info("etcd member is in the quorum, at map revision {}", summary.revision);
    member_->phase = wire::MEMBER_PHASE_VERIFIED;
    first_resumed_at_.reset();
    needs_replacement_ = false;
    recovery_failure_.clear();
    trust_log();
  }

  wire::SupervisorState state = directory_->get_state();
  state.set_map_revision(summary.revision);
  state.clear_winner_site();
  if (summary.winner_site) state.set_winner_site(*summary.winner_site);
  if (state.generation() == 0) {
    state.set_generation(1);
    for (const ControllerSpec& controller : config_.topology.controllers) state.add_voters(controller.id);
    store_state(state);
  } else if (state.is_recovering() && summary.revision >= state.required_map_revision()) {
    state.set_is_recovering(false);
    promise_round_.reset();
    store_state(state);
    spdlog::warn("forced recovery finished at map revision {}", summary.revision);
  } else {
    directory_->store_state_in_background(state);
  }
}

// Without its state a supervisor could restart a fenced member, so it stops if it cannot write it.
void EtcdSupervisor::store_state(const wire::SupervisorState& state) {
  const Result<> stored = directory_->store_state(state);
  if (!stored) spdlog::critical(stored.error().message);
  TWINSTORE_CHECK(stored.has_value());
}

void EtcdSupervisor::handle_message(PeerId sender, wire::PeerMessage& message) {
  if (message.has_node_report() && !is_controller(sender)) {
    collector_.record_report(runtime_.now(), sender, message.node_report());
  } else if (message.has_supervisor_status() && is_controller(sender) &&
             message.supervisor_status().controller() == sender) {
    collector_.record_status(runtime_.now(), message.supervisor_status());
    adopt_state(message.supervisor_status().state());
    relay_status(sender, message);
  } else if (message.has_supervisor_status() && is_controller(sender)) {
    collector_.record_relayed_status(runtime_.now(), message.supervisor_status());
  } else if (message.has_join_grant() && is_controller(sender)) {
    handle_grant(message.join_grant());
  } else if (message.has_map_update() && map_search_) {
    restore_missing_map(message.map_update());
  }
}

// During a link cut, the members resume only if both sites decide from the same evidence as the witnesses.
void EtcdSupervisor::relay_status(PeerId sender, const wire::PeerMessage& message) {
  if (get_controller_spec(config_).site != kWitnessSite || make_status().has_quorum()) return;
  for (const ControllerSpec& controller : roster_.controllers) {
    if (controller.id != id_ && controller.id != sender)
      transport_.send(controller.id, Lane::kControl, message);
  }
}

void EtcdSupervisor::adopt_state(const wire::SupervisorState& peer_state) {
  wire::SupervisorState state = directory_->get_state();
  if (peer_state.generation() < state.generation()) return;
  bool has_changed = peer_state.generation() > state.generation();
  if (has_changed && peer_state.generation() > 1) {
    if (member_) stop_member(fmt::format("generation {} fenced it", peer_state.generation()));
    if (map_search_) end_map_search(make_error(ErrorCode::kAborted, "another controller has recovered"));
    promise_round_.reset();
    state.Clear();
    state.set_is_fenced(true);
  }
  state.set_generation(peer_state.generation());
  has_changed |= merge_voter_record(peer_state, state);
  if (has_changed) store_state(state);
}

void EtcdSupervisor::handle_grant(const wire::JoinGrant& grant) {
  adopt_state(grant.state());
  if (member_ || map_search_ || !environment_ || grant.attempt_id() != attempt_id_ ||
      grant.state().generation() != directory_->get_state().generation()) {
    return;
  }
  if (grant.is_restart_refused() && !std::exchange(needs_replacement_, true))
    spdlog::warn(
        "the etcd member needs a replacement: its log is empty, or lacks entries that the leader requires");
  if (grant.has_restart()) {
    trust_log();
    restart_member(wire::MEMBER_PHASE_JOINING, grant.restart().term(), grant.restart().leader_id());
  }
  if (grant.has_initial_cluster()) replace_member(grant);
}

void EtcdSupervisor::trust_log() {
  is_log_trusted_ = true;
  directory_->pin_log_directory();
}

void EtcdSupervisor::restart_member(wire::MemberPhase phase, uint64_t term, uint64_t vote) {
  // The decision to start rests on `wal_`.
  if (host_.read_wal(directory_->get_etcd_path()) != wal_) {
    is_log_trusted_ = false;
    return stop_member("its log changed while it was stopped");
  }
  const Result<> raised = host_.raise_term(directory_->get_etcd_path(), term, vote);
  needs_replacement_ |= !raised && raised.error().code != ErrorCode::kAborted;
  if (!raised) return stop_member(raised.error().message);
  start_member(phase, {.initial_cluster = make_initial_cluster()});
}

void EtcdSupervisor::replace_member(const wire::JoinGrant& grant) {
  if (const Result<> retired = directory_->retire_data(); !retired)
    return stop_member(retired.error().message);
  wal_ = {};
  needs_replacement_ = false;
  wire::SupervisorState state = grant.state();
  merge_voter_record(directory_->get_state(), state);
  store_state(state);
  start_member(wire::MEMBER_PHASE_JOINING, {.initial_cluster = grant.initial_cluster()});
}

}  // namespace twinstore
