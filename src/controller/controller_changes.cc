#include "controller/controller_changes.h"

#include <algorithm>
#include <functional>

#include "cluster/controller_votes.h"
#include "cluster/status.h"
#include "common/address.h"
#include "common/check.h"
#include "common/text.h"
#include "common/topology.h"
#include "controller/admin_checks.h"
#include "controller/revision_planner.h"
#include "controller/vote_safety.h"

namespace twinstore {
namespace {

// Every node reports to every controller, and each etcd commit goes to every voter.
constexpr size_t kMaxControllerCount = 7;
// The restart of a witness during a drain moves no vote, and a witness that keeps failing gets none back.
constexpr Duration kDrainPinDelay = 5s;
constexpr Duration kDrainUnpinDelay = 10s;
static_assert(kDrainUnpinDelay > kDrainPinDelay);

bool is_staying(const wire::NodeInfo& controller) {
  return !controller.is_leaving() && controller.successor() == 0;
}

std::set<PeerId> select_controllers(const wire::ClusterSettings& settings, const auto& is_selected) {
  std::set<PeerId> ids;
  for (const wire::NodeInfo& controller : settings.controllers()) {
    if (is_selected(controller)) ids.insert(controller.id());
  }
  return ids;
}

std::set<PeerId> list_site_controllers(const wire::ClusterSettings& settings, SiteId site) {
  return select_controllers(settings, [&](const auto& row) { return is_staying(row) && row.site() == site; });
}

std::string format_names(const wire::ClusterSettings& settings, const std::set<PeerId>& ids) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const PeerId id : ids) names.push_back(find_controller(settings, id)->name());
  return fmt::to_string(fmt::join(names, ", "));
}

Result<wire::NodeInfo*> find_named_controller(wire::ClusterSettings& settings, const std::string& name) {
  const auto row = std::ranges::find(*settings.mutable_controllers(), name, &wire::NodeInfo::name);
  if (row != settings.mutable_controllers()->end()) return &*row;
  return make_error(ErrorCode::kNotFound, "the cluster has no controller {}", quote_text(name));
}

// Whether `id` votes, or can be expected to once it is given a vote.
bool can_vote(const ControllerStates& states, PeerId id) {
  return states.voters.contains(id) ? states.voting.contains(id) : states.live.contains(id);
}

// Gives the site's controllers that have started a majority of one. The other votes only let the quorum
// survive the failure of one of them, so they go to controllers that can vote, and last to a witness, which
// may be about to stop.
void choose_other_voters(const ControllerStates& states, wire::ClusterSettings& settings) {
  if (!settings.has_quorum_pin()) return;
  wire::QuorumPin& pin = *settings.mutable_quorum_pin();
  std::vector<const wire::NodeInfo*> others;
  for (const wire::NodeInfo& row : settings.controllers()) {
    if (!row.is_leaving() && row.site() != pin.site()) others.push_back(&row);
  }
  std::ranges::sort(others, {}, [&](const wire::NodeInfo* row) {
    return std::tuple(!can_vote(states, row->id()), row->site() == kWitnessSite,
                      !states.voters.contains(row->id()), row->id());
  });
  const auto site_count = std::ranges::count_if(list_site_controllers(settings, pin.site()), [&](PeerId id) {
    return states.voters.contains(id) || states.live.contains(id);
  });
  others.resize(std::min<size_t>(others.size(), site_count > 2 ? site_count - 1 : 1));
  pin.clear_other_voters();
  for (const wire::NodeInfo* row : others) pin.add_other_voters(row->id());
}

Voters make_voters(const wire::ClusterSettings& settings, const std::set<PeerId>& ids,
                   const std::set<PeerId>& voting) {
  Voters voters;
  for (const wire::NodeInfo& row : settings.controllers()) {
    if (ids.contains(row.id())) voters[row.id()] = {row.site(), voting.contains(row.id())};
  }
  return voters;
}

// Where the safe steps toward some settings end.
struct Forecast {
  Voters voters;
  VoteChanges blocked;
};

Forecast forecast_votes(wire::ClusterSettings settings, const ControllerStates& states) {
  for (wire::NodeInfo& row : *settings.mutable_controllers()) {
    if (states.live.contains(row.successor())) row.set_is_leaving(true);
  }
  choose_other_voters(states, settings);
  const std::set<PeerId> intended = list_intended_voters(settings);
  Forecast forecast{.voters = make_voters(settings, states.voters, states.voting)};
  auto& [voters, blocked] = forecast;
  for (const wire::NodeInfo& row : settings.controllers()) {
    const bool is_intended = intended.contains(row.id());
    if (voters.contains(row.id()) ? !is_intended : is_intended && states.live.contains(row.id()))
      blocked[row.id()] = row.site();
  }
  while (const PeerId next = choose_vote_change(voters, blocked, get_pinned_site(settings))) {
    voters = toggle_voter(std::move(voters), next, blocked.at(next));
    blocked.erase(next);
  }
  return forecast;
}

// The states in which `added` starts after every other change has ended. Its steps may wait for any
// controller that stays, so all of those run by then.
ControllerStates forecast_late_start(const wire::ClusterSettings& settings, ControllerStates states,
                                     PeerId added) {
  states.live.merge(
      select_controllers(settings, [&](const auto& row) { return row.id() != added && is_staying(row); }));
  states.voting = states.live;
  const Voters voters = forecast_votes(settings, states).voters;
  states.voters.clear();
  for (const auto& [id, voter] : voters) states.voters.insert(id);
  states.live.insert(added);
  return states;
}

// judge_vote_change() as the refusal of a command.
Result<> check_vote_change(const ClusterMap& map, const wire::ClusterSettings& settings, const Voters& before,
                           const Voters& after, std::optional<SiteId> pinned_site) {
  const std::optional<VoteDefect> defect = judge_vote_change(before, after, pinned_site);
  if (!defect) return {};
  std::set<PeerId> stopped;
  for (const auto& [id, voter] : after) {
    if (!voter.is_voting) stopped.insert(id);
  }
  if (defect->kind == VoteDefect::Kind::kSingleVoter)
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: one voter would remain; start or add another controller first");
  if (defect->kind == VoteDefect::Kind::kNoQuorum) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "refused: {} of the {} remaining voters do not vote now, which would leave no quorum: {}",
        stopped.size(), after.size(), format_names(settings, stopped));
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "refused: at some step, site {} would have {} of {} controllers{}, so its loss would leave no quorum. "
      "Add and start a witness first. A `controller move` is also safe after `site pin-quorum`, or once the "
      "old controller is stopped",
      get_site_name(map, defect->site), count_site_voters(after, defect->site), after.size(),
      stopped.empty() ? "" : fmt::format(" while {} would not vote", format_names(settings, stopped)));
}

// Judges the controllers that stay in the end, all of them voting, and then the steps of those in `changing`.
Result<> check_controller_change(const ClusterMap& map, const wire::ClusterSettings& settings,
                                 const ControllerStates& states, const std::set<PeerId>& changing) {
  for (const SiteId site : {0U, 1U}) {
    if (list_site_controllers(settings, site).empty())
      return make_error(ErrorCode::kFailedPrecondition, "refused: site {} would have no controller",
                        get_site_name(map, site));
  }
  const auto list_staying = [](const wire::ClusterSettings& source) {
    const std::set<PeerId> staying = select_controllers(source, is_staying);
    return make_voters(source, staying, staying);
  };
  if (Result<> result = check_vote_change(map, settings, list_staying(map.get_settings()),
                                          list_staying(settings), std::nullopt);
      !result)
    return result;
  const auto [voters, blocked] = forecast_votes(settings, states);
  for (const auto& [id, site] : blocked) {
    if (changing.contains(id))
      return check_vote_change(map, settings, voters, toggle_voter(voters, id, site),
                               get_pinned_site(settings));
  }
  return {};
}

// Whether the controllers of `site` would become a quorum by themselves.
bool can_pin_quorum(wire::ClusterSettings settings, const ControllerStates& states, SiteId site) {
  settings.mutable_quorum_pin()->set_site(site);
  return list_site_controllers(settings, site).size() >= 2 &&
         has_voting_quorum(forecast_votes(std::move(settings), states).voters, {1 - site, kWitnessSite});
}

// Whether, without a pin, every running controller would get its vote, and witnesses would outvote
// `lost_site`.
bool can_unpin_quorum(wire::ClusterSettings settings, const ControllerStates& states, SiteId lost_site) {
  settings.clear_quorum_pin();
  const auto [voters, blocked] = forecast_votes(std::move(settings), states);
  const auto is_voting_witness = [](const auto& entry) {
    return entry.second == Voter{.site = kWitnessSite};
  };
  return blocked.empty() && has_voting_quorum(voters, {lost_site}) &&
         std::ranges::any_of(voters, is_voting_witness);
}

Result<wire::NodeInfo> make_controller_row(const ClusterMap& map, const v1::AddControllerRequest& request) {
  if (request.cluster_id() != map.get_settings().cluster_id()) {
    return make_error(ErrorCode::kInvalidArgument, "cluster_id is {}, but this cluster's is {}",
                      quote_text(request.cluster_id()), map.get_settings().cluster_id());
  }
  if (!is_controller(request.id()) || request.id() > kLastControllerId) {
    return make_error(ErrorCode::kInvalidArgument, "id is {}; expected {} to {}", request.id(),
                      kFirstControllerId, kLastControllerId);
  }
  if (auto valid = validate_name("name", request.name()); !valid) return tl::unexpected(valid.error());
  for (const std::string& address : {request.peer_address(), request.etcd_peer_address()}) {
    if (const Result<Address> parsed = parse_address(address); !parsed) return tl::unexpected(parsed.error());
  }
  const Result<SiteId> site =
      request.site() == kWitnessSiteName ? kWitnessSite : find_site(map, request.site());
  if (!site) return tl::unexpected(site.error());
  wire::NodeInfo row;
  row.set_id(request.id());
  row.set_name(request.name());
  row.set_site(*site);
  row.set_peer_address(request.peer_address());
  row.set_etcd_peer_address(request.etcd_peer_address());
  return row;
}

Result<> check_row_is_unused(const ClusterMap& map, const wire::NodeInfo& row) {
  const wire::ClusterSettings& settings = map.get_settings();
  if (find_controller(settings, row.id()) != nullptr ||
      std::ranges::count(settings.removed_controllers(), row.id()) > 0) {
    return make_error(ErrorCode::kAlreadyExists,
                      "controller id {} belongs to an earlier addition; repeat that command if it was "
                      "interrupted, or use the cluster directory that recorded it",
                      row.id());
  }
  std::vector<wire::NodeInfo> others(settings.controllers().begin(), settings.controllers().end());
  for (const auto& [id, node] : map.get_nodes()) others.push_back(node);
  for (const wire::NodeInfo& other : others) {
    const auto is_used = [&](const std::string& address) {
      return address == other.peer_address() || address == other.etcd_peer_address();
    };
    if (other.name() == row.name() || is_used(row.peer_address()) || is_used(row.etcd_peer_address()))
      return make_error(ErrorCode::kAlreadyExists, "{} has the same name or address", other.name());
  }
  return {};
}

// Each of these changes `settings`, which begin as those of `map`.

Result<AdminChange> plan_change(const ClusterMap& map, const ControllerStates& states,
                                const v1::AddControllerRequest& request, wire::ClusterSettings& settings) {
  Result<wire::NodeInfo> row = make_controller_row(map, request);
  if (!row) return tl::unexpected(row.error());
  // The cluster directory lacks an addition that was interrupted and then cancelled, so it asks for an unused
  // id.
  while (request.is_dry_run() && std::ranges::count(settings.removed_controllers(), row->id()) > 0)
    row->set_id(row->id() + 1);
  v1::ChangeResponse response;
  response.set_node_id(row->id());
  // The command was interrupted before it had written the controller's directory.
  if (const wire::NodeInfo* existing = find_controller(settings, row->id());
      existing != nullptr && existing->SerializeAsString() == row->SerializeAsString()) {
    return AdminChange{.description = fmt::format("Controller {} is added already", row->name()),
                       .response = response};
  }
  if (const Result<> unused = check_row_is_unused(map, *row); !unused) return tl::unexpected(unused.error());
  AdminChange change{.event_code = "CONTROLLER_ADDED",
                     .description = fmt::format("Add controller {} at site {}", row->name(), request.site()),
                     .response = response};
  std::set<PeerId> changing = {row->id()};
  if (!request.predecessor().empty()) {
    const Result<wire::NodeInfo*> predecessor = find_named_controller(settings, request.predecessor());
    if (!predecessor) return tl::unexpected(predecessor.error());
    const bool is_successor =
        std::ranges::count(settings.controllers(), (*predecessor)->id(), &wire::NodeInfo::successor) > 0;
    if (!is_staying(**predecessor) || is_successor) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "refused: controller {} is part of an unfinished move or removal; `controller remove` "
          "of the new controller cancels a move",
          request.predecessor());
    }
    (*predecessor)->set_successor(row->id());
    changing.insert((*predecessor)->id());
    change.description += fmt::format(", and remove {} once it votes", request.predecessor());
  }
  *settings.add_controllers() = *row;
  const std::set<PeerId> staying = select_controllers(settings, is_staying);
  if (staying.size() > kMaxControllerCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: the cluster has {} controllers, its limit; `controller move` replaces one",
                      kMaxControllerCount);
  }
  wire::ClusterSettings lasting = settings;
  // It ends without a command.
  if (lasting.quorum_pin().is_for_drain()) lasting.clear_quorum_pin();
  return check_controller_change(map, lasting, forecast_late_start(lasting, states, row->id()), changing)
      .map([&] { return change; });
}

Result<AdminChange> plan_change(const ClusterMap& map, const ControllerStates& states,
                                const v1::RemoveControllerRequest& request, wire::ClusterSettings& settings) {
  const Result<wire::NodeInfo*> row = find_named_controller(settings, request.name());
  if (!row) return tl::unexpected(row.error());
  (*row)->set_is_leaving(true);
  for (wire::NodeInfo& other : *settings.mutable_controllers()) {
    if (other.successor() != (*row)->id()) continue;
    other.clear_successor();
    other.set_is_leaving(false);
  }
  return check_controller_change(map, settings, states, {(*row)->id()}).map([&] {
    return AdminChange{.event_code = "CONTROLLER_LEAVING",
                       .description = "Remove controller " + request.name()};
  });
}

Result<AdminChange> plan_change(const ClusterMap& map, const ControllerStates& states,
                                const v1::SetQuorumPinnedRequest& request, wire::ClusterSettings& settings) {
  const Result<SiteId> site = find_site(map, request.site());
  if (!site) return tl::unexpected(site.error());
  if (!request.is_pinned()) {
    if (settings.has_quorum_pin() && settings.quorum_pin().site() != *site) {
      return make_error(ErrorCode::kFailedPrecondition, "refused: the quorum is pinned to site {}, not to {}",
                        get_site_name(map, 1 - *site), request.site());
    }
    settings.clear_quorum_pin();
    return AdminChange{.event_code = "QUORUM_UNPINNED", .description = "Return its vote to every controller"};
  }
  if (settings.has_drained_site() && settings.drained_site() == *site) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "refused: site {0} is drained, and its shutdown would stop both sites; run `site undrain {0}` first",
        request.site());
  }
  if (!can_pin_quorum(settings, states, *site)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: site {} is a quorum only with two or more controllers, all of them running "
                      "with their etcd members; it has {}",
                      request.site(), format_names(settings, list_site_controllers(settings, *site)));
  }
  settings.clear_quorum_pin();
  settings.mutable_quorum_pin()->set_site(*site);
  return AdminChange{
      .event_code = "QUORUM_PINNED",
      .description = fmt::format("Pin the controllers' quorum to site {0}: it needs no witness, and site {1} "
                                 "cannot take over from {0}",
                                 request.site(), get_site_name(map, 1 - *site))};
}

void finish_settings(const ClusterMap& map, const ControllerStates& states, wire::ClusterSettings& settings) {
  choose_other_voters(states, settings);
  settings.set_controllers_revision(map.get_revision() + 1);
}

template <typename Request>
Result<AdminChange> plan_call(const ClusterMap& map, const ControllerStates& states,
                              const wire::AdminCall& call) {
  const Result<Request> request = parse_admin_request<Request>(call);
  if (!request) return tl::unexpected(request.error());
  wire::ClusterSettings settings = map.get_settings();
  Result<AdminChange> change = plan_change(map, states, *request, settings);
  if (!change) return change;
  finish_settings(map, states, settings);
  *change->update.mutable_settings() = std::move(settings);
  change->is_dry_run = request->is_dry_run();
  return change;
}

// Whether the successor of `row` votes, or runs and cannot get a vote beside the present voters.
bool is_successor_ready(const ControllerStates& states, const wire::ClusterSettings& settings,
                        const wire::NodeInfo& row) {
  const PeerId successor = row.successor();
  if (!can_vote(states, successor)) return false;
  const Voters voters = make_voters(settings, states.voters, states.voting);
  return voters.contains(successor) || !list_intended_voters(settings).contains(successor) ||
         judge_vote_change(voters,
                           toggle_voter(voters, successor, find_controller(settings, successor)->site()),
                           get_pinned_site(settings));
}

// Lets a controller leave once its successor is ready, and deletes its row once the store has removed it.
void advance_departures(const ControllerStates& states, wire::ClusterSettings& settings,
                        wire::MapUpdate& update) {
  auto& rows = *settings.mutable_controllers();
  for (auto row = rows.begin(); row != rows.end();) {
    if (row->is_leaving() && !states.voters.contains(row->id())) {
      TWINSTORE_PROBE("controller.remove_controller");
      add_event(update, "CONTROLLER_REMOVED", fmt::format("Controller {} has left the cluster", row->name()));
      settings.add_removed_controllers(row->id());
      row = rows.erase(row);
      continue;
    }
    if (!row->is_leaving() && is_successor_ready(states, settings, *row)) {
      add_event(update, "CONTROLLER_LEAVING",
                fmt::format("Remove controller {}, whose successor is ready", row->name()));
      row->set_is_leaving(true);
    }
    ++row;
  }
}

}  // namespace

bool is_controller_change(const wire::AdminCall& call) {
  return call.method() == "AddController" || call.method() == "RemoveController" ||
         call.method() == "SetQuorumPinned";
}

Result<AdminChange> plan_controller_change(const ClusterMap& map, const ControllerStates& states,
                                           const wire::AdminCall& call) {
  if (call.method() == "AddController") return plan_call<v1::AddControllerRequest>(map, states, call);
  if (call.method() == "RemoveController") return plan_call<v1::RemoveControllerRequest>(map, states, call);
  return plan_call<v1::SetQuorumPinnedRequest>(map, states, call);
}

void ControllerPlanner::observe_controllers(const ClusterMap& map, const ControllerStates& states, Time now) {
  const wire::ClusterSettings& settings = map.get_settings();
  const Voters voters = make_voters(settings, states.voters, states.voting);
  for (const SiteId site : {0U, 1U}) {
    SiteQuorum& quorum = sites_[site];
    // If the site's own controllers are missing, no pin gives it a quorum.
    const bool needs_pin = !has_voting_quorum(voters, {1 - site}) && can_pin_quorum(settings, states, site);
    quorum.is_lost = quorum.loss_timer.add_sample(needs_pin, now, kDrainPinDelay);
    const bool can_unpin = get_pinned_site(settings) == site && can_unpin_quorum(settings, states, 1 - site);
    quorum.has_returned = quorum.return_timer.add_sample(can_unpin, now, kDrainUnpinDelay);
  }
}

void ControllerPlanner::add_changes(const ClusterMap& map, const ControllerStates& states,
                                    wire::MapUpdate& update) const {
  const wire::ClusterSettings& current = update.has_settings() ? update.settings() : map.get_settings();
  if (!current.has_drained_site() && !current.has_quorum_pin() &&
      std::ranges::all_of(current.controllers(), is_staying)) {
    return;
  }
  wire::ClusterSettings settings = current;
  const int event_count = update.events_size();
  advance_departures(states, settings, update);
  const auto is_serving_alone = [&](SiteId site) {
    return settings.has_drained_site() && settings.drained_site() != site;
  };
  if (const SiteId site = settings.quorum_pin().site();
      settings.quorum_pin().is_for_drain() && (!is_serving_alone(site) || sites_[site].has_returned)) {
    add_event(update, "QUORUM_UNPINNED", "Returned its vote to every controller");
    settings.clear_quorum_pin();
  }
  for (const SiteId site : {0U, 1U}) {
    if (settings.has_quorum_pin() || !is_serving_alone(site) || !sites_[site].is_lost) continue;
    TWINSTORE_PROBE("controller.pin_quorum_for_drain");
    add_event(update, "QUORUM_PINNED",
              fmt::format("Pinned the controllers' quorum to site {}, because site {} is drained and too few "
                          "witnesses run",
                          get_site_name(map, site), get_site_name(map, 1 - site)));
    settings.mutable_quorum_pin()->set_site(site);
    settings.mutable_quorum_pin()->set_is_for_drain(true);
  }
  if (update.events_size() == event_count) return;
  finish_settings(map, states, settings);
  *update.mutable_settings() = std::move(settings);
}

}  // namespace twinstore
