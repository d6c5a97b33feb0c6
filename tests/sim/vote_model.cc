#include "tests/sim/vote_model.h"

#include "cluster/controller_votes.h"
#include "common/check.h"
#include "common/topology.h"
#include "controller/etcd/recovered_map.h"
#include "controller/etcd/voter_record.h"

namespace twinstore {
namespace {

constexpr std::array kSiteNames = {"north", "south", "witness"};
constexpr int kMaxStepCount = 200;

std::string get_name(PeerId id) { return "c" + std::to_string(id - kFirstControllerId); }

}  // namespace

VoteModel::VoteModel(size_t witness_count) {
  for (const SiteId site : {0U, 1U}) settings_.add_site_names(kSiteNames[site]);
  record_.set_generation(1);
  for (size_t index = 0; index < 4 + witness_count; ++index) {
    wire::NodeInfo& row = *settings_.add_controllers();
    row.set_id(kFirstControllerId + index);
    row.set_name(get_name(row.id()));
    row.set_site(std::min<SiteId>(index / 2, kWitnessSite));
    machines_[row.id()] = {row.site(), ProcessState::kUp, Role::kVoter, true};
    record_.add_voters(row.id());
  }
}

ClusterMap VoteModel::make_map() const {
  wire::MapUpdate update;
  update.set_is_complete(true);
  *update.mutable_settings() = settings_;
  ClusterMap map;
  TWINSTORE_CHECK(map.apply(update).has_value());
  return map;
}

ControllerStates VoteModel::make_states() const {
  ControllerStates states{.voters = list_recorded_voters(), .voting = list_voting()};
  for (const wire::NodeInfo& row : settings_.controllers()) {
    if (get_process_state(row.id()) != ProcessState::kDown) states.live.insert(row.id());
  }
  return states;
}

bool VoteModel::call_admin(const std::string& method, const google::protobuf::Message& request) {
  wire::AdminCall call;
  call.set_method(method);
  call.set_request(request.SerializeAsString());
  const Result<AdminChange> change = is_controller_change(call)
                                         ? plan_controller_change(make_map(), make_states(), call)
                                         : plan_admin_change(make_map(), {}, call);
  if (change) settings_ = change->update.settings();
  return change.has_value();
}

PeerId VoteModel::get_next_id() const { return machines_.rbegin()->first + 1; }

bool VoteModel::add_controller(SiteId site, PeerId predecessor) {
  v1::AddControllerRequest request;
  request.set_id(get_next_id());
  request.set_name(get_name(request.id()));
  request.set_site(kSiteNames.at(site));
  request.set_peer_address(request.name() + ":1");
  request.set_etcd_peer_address(request.name() + ":2");
  if (predecessor != 0) request.set_predecessor(get_name(predecessor));
  if (!call_admin("AddController", request)) return false;
  machines_[request.id()] = {.site = site};
  return true;
}

bool VoteModel::remove_controller(PeerId id) {
  v1::RemoveControllerRequest request;
  request.set_name(get_name(id));
  return call_admin("RemoveController", request);
}

bool VoteModel::set_pinned(SiteId site, bool is_pinned) {
  v1::SetQuorumPinnedRequest request;
  request.set_site(kSiteNames.at(site));
  request.set_is_pinned(is_pinned);
  return call_admin("SetQuorumPinned", request);
}

bool VoteModel::set_drained(SiteId site, bool is_drained) {
  v1::SetDrainingRequest request;
  request.set_site(kSiteNames.at(site));
  request.set_is_draining(is_drained);
  return call_admin("SetDraining", request);
}

void VoteModel::recover_on(PeerId survivor) {
  settings_ = make_recovered_map(make_map(), {}, 2, 0).settings();
  record_.Clear();
  record_.add_voters(survivor);
  for (auto& [id, machine] : machines_) {
    machine.has_data = id == survivor;
    machine.role = id == survivor ? Role::kVoter : Role::kNone;
  }
}

void VoteModel::set_process_state(PeerId id, ProcessState state) {
  Machine& machine = machines_.at(id);
  machine.state = state;
  // A learner is never restarted.
  machine.has_data &= machine.role == Role::kVoter;
}

void VoteModel::set_member_running(PeerId id) {
  machines_.at(id).state = ProcessState::kUp;
  machines_.at(id).has_data = true;
}

void VoteModel::erase_data(PeerId id) { machines_.at(id).has_data = false; }

StartEvidence VoteModel::make_evidence(PeerId leader) const {
  StartEvidence evidence{.self = leader,
                         .intended_voters = list_intended_voters(settings_),
                         .pinned_site = get_pinned_site(settings_)};
  for (const wire::NodeInfo& row : settings_.controllers()) evidence.controller_sites[row.id()] = row.site();
  for (const auto& [id, machine] : machines_) {
    if (machine.state == ProcessState::kDown) continue;
    wire::SupervisorStatus& status = evidence.present[id];
    *status.mutable_state() = record_;
    status.set_has_quorum(machine.is_member_running() && machine.role == Role::kVoter);
    status.set_is_join_requested(machine.state == ProcessState::kUp && !machine.has_data);
    status.set_needs_replacement(!machine.has_data);
  }
  return evidence;
}

void VoteModel::take_membership_step(PeerId leader) {
  std::vector<ConfiguredMember> members;
  KnownLearner learner;
  for (const auto& [id, machine] : machines_) {
    if (machine.role == Role::kNone) continue;
    members.push_back({id, id, machine.role == Role::kLearner, machine.is_member_running()});
    if (machine.role == Role::kLearner && machine.is_member_running()) learner = {id, true};
  }
  const MembershipStep step = plan_membership_step(make_evidence(leader), members, learner);
  const auto set_role = [&](Role role) {
    machines_.at(step.controller).role = role;
    machines_.at(step.controller).has_data = role != Role::kNone;
  };
  switch (step.action) {
    case MembershipAction::kWait:
      return;
    case MembershipAction::kTransferLeadership:
      return take_membership_step(step.controller);
    case MembershipAction::kWriteRecord:
      record_ = step.record;
      return;
    case MembershipAction::kAddLearner:
      return set_role(Role::kLearner);
    case MembershipAction::kPromoteLearner:
    case MembershipAction::kAddVoter:
      return set_role(Role::kVoter);
    // The next step completes a replacement.
    case MembershipAction::kRemoveMember:
    case MembershipAction::kReplaceVoter:
      return set_role(Role::kNone);
  }
}

void VoteModel::run_planner(bool have_timers_expired) {
  const ClusterMap map = make_map();
  const ControllerStates states = make_states();
  ControllerPlanner planner;
  if (have_timers_expired && settings_.has_drained_site()) {
    for (const Time now : {Time(0s), Time(1h)}) planner.observe_controllers(map, states, now);
  }
  wire::MapUpdate update;
  planner.add_changes(map, states, update);
  if (update.has_settings()) settings_ = update.settings();
}

bool VoteModel::finish_steps() {
  std::string previous_state = describe_state();
  for (int step = 0; step < kMaxStepCount; ++step) {
    if (!has_quorum_without(std::nullopt)) return true;
    take_membership_step(*list_voting().rbegin());
    // A step is much shorter than the planner's delays.
    run_planner(/*have_timers_expired=*/describe_state() == previous_state);
    const std::string state = describe_state();
    if (std::exchange(previous_state, state) == state) return true;
  }
  return false;
}

PeerId VoteModel::get_changing_controller() const { return get_changing_voter(record_); }

std::set<PeerId> VoteModel::list_recorded_voters() const { return list_possible_voters(record_); }

bool VoteModel::has_learner() const {
  return std::ranges::any_of(machines_,
                             [](const auto& entry) { return entry.second.role == Role::kLearner; });
}

std::set<PeerId> VoteModel::list_voters() const {
  std::set<PeerId> voters;
  for (const auto& [id, machine] : machines_) {
    if (machine.role == Role::kVoter) voters.insert(id);
  }
  return voters;
}

std::set<PeerId> VoteModel::list_voting() const {
  std::set<PeerId> voting = list_voters();
  std::erase_if(voting, [&](PeerId id) { return !machines_.at(id).is_member_running(); });
  return voting;
}

bool VoteModel::has_quorum_without(std::optional<SiteId> lost_site) const {
  int margin = 0;
  for (const auto& [id, machine] : machines_) {
    if (machine.role == Role::kVoter)
      margin += machine.is_member_running() && machine.site != lost_site ? 1 : -1;
  }
  return margin > 0;
}

std::string VoteModel::describe_state() const {
  constexpr std::array kStates = {" down", "", " blocked"};
  constexpr std::array kRoles = {"", " learner", " voter"};
  const wire::QuorumPin& pin = settings_.quorum_pin();
  std::string text;
  for (const wire::NodeInfo& row : settings_.controllers()) {
    const Machine& machine = machines_.at(row.id());
    text.append(row.name()).append(" ").append(kSiteNames[row.site()]);
    text.append(kStates[static_cast<size_t>(machine.state)])
        .append(kRoles[static_cast<size_t>(machine.role)]);
    if (machine.role != Role::kNone && !machine.has_data) text += " empty";
    if (std::ranges::count(record_.voters(), row.id()) > 0) text += " recorded";
    if (get_changing_voter(record_) == row.id())
      text += record_.joining_voter() != 0 ? " joining" : " departing";
    if (std::ranges::count(pin.other_voters(), row.id()) > 0) text += " other";
    if (row.is_leaving()) text += " leaving";
    if (row.successor() != 0) text += " to " + get_name(row.successor());
    text += "; ";
  }
  if (settings_.has_quorum_pin())
    text.append(pin.is_for_drain() ? "drain-pinned " : "pinned ").append(kSiteNames[pin.site()]);
  if (settings_.has_drained_site()) text.append(" drained ").append(kSiteNames[settings_.drained_site()]);
  return text;
}

}  // namespace twinstore
