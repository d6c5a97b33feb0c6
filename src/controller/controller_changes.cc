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

namespace twinstore {
namespace {

// Every node reports to every controller, and each etcd commit goes to every voter.
constexpr size_t kMaxControllerCount = 7;
// Fewer survive no failure, and nothing detects the rollback of a single voter.
constexpr size_t kMinVoterCount = 3;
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

// Gives the site's controllers a majority of one. The other votes only let the quorum survive the failure of
// one of them, so they go to controllers that run, and last to a witness, which may be about to stop.
void choose_other_voters(const std::set<PeerId>& live, wire::ClusterSettings& settings) {
  wire::QuorumPin& pin = *settings.mutable_quorum_pin();
  std::vector<const wire::NodeInfo*> others;
  for (const wire::NodeInfo& row : settings.controllers()) {
    if (is_staying(row) && row.site() != pin.site()) others.push_back(&row);
  }
  std::ranges::sort(others, {}, [&](const wire::NodeInfo* row) {
    return std::tuple(!live.contains(row->id()), row->site() == kWitnessSite, row->id());
  });
  const size_t site_count = list_site_controllers(settings, pin.site()).size();
  pin.clear_other_voters();
  for (size_t index = 0; index + 1 < site_count && index < others.size(); ++index)
    pin.add_other_voters(others[index]->id());
}

bool can_pin_quorum(const wire::ClusterSettings& settings, SiteId site, const std::set<PeerId>& live) {
  const std::set<PeerId> controllers = list_site_controllers(settings, site);
  return controllers.size() >= get_quorum_size(kMinVoterCount) && std::ranges::includes(live, controllers);
}

// Fails unless `controllers` keep a quorum after the loss of either site, and have a survivor in the other.
Result<> check_site_loss(const ClusterMap& map, const wire::ClusterSettings& settings,
                         const std::set<PeerId>& controllers) {
  for (const SiteId site : {0U, 1U}) {
    const auto is_in_site = [&](PeerId id) { return find_controller(settings, id)->site() == site; };
    const auto site_count = std::ranges::count_if(controllers, is_in_site);
    if (site_count == 0) {
      return make_error(ErrorCode::kFailedPrecondition, "refused: site {} would have no controller",
                        get_site_name(map, site));
    }
    if (has_quorum(controllers, std::not_fn(is_in_site))) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "refused: site {} would have {} of {} controllers, so its loss would leave no quorum. "
        "`controller move` replaces a controller, and `site pin-quorum` covers an absent witness",
        get_site_name(map, site), site_count, controllers.size());
  }
  return {};
}

// A controller that has never started would count toward the quorum, and cannot help to form it.
Result<> check_running_quorum(const wire::ClusterSettings& settings, const ControllerStates& states) {
  std::set<PeerId> voters = list_intended_voters(settings);
  std::erase_if(voters, [&](PeerId id) { return !states.voters.contains(id) && !states.live.contains(id); });
  if (voters.size() < kMinVoterCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: only {} would vote; at least {} controllers must",
                      format_names(settings, voters), kMinVoterCount);
  }
  const auto will_vote = [&](PeerId id) { return states.voting.contains(id) || !states.voters.contains(id); };
  if (has_quorum(voters, will_vote)) return {};
  const size_t voter_count = voters.size();
  std::erase_if(voters, will_vote);
  return make_error(ErrorCode::kFailedPrecondition,
                    "refused: {} of the {} remaining voters do not vote now, which would leave no quorum: {}",
                    voters.size(), voter_count, format_names(settings, voters));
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

Result<AdminChange> plan_change(const ClusterMap& map, const ControllerStates& /*states*/,
                                const v1::AddControllerRequest& request, wire::ClusterSettings& settings) {
  const Result<wire::NodeInfo> row = make_controller_row(map, request);
  if (!row) return tl::unexpected(row.error());
  // The command was interrupted before it had written the controller's directory.
  if (const wire::NodeInfo* existing = find_controller(settings, row->id());
      existing != nullptr && existing->SerializeAsString() == row->SerializeAsString()) {
    return AdminChange{.description = fmt::format("Controller {} is added already", row->name())};
  }
  if (const Result<> unused = check_row_is_unused(map, *row); !unused) return tl::unexpected(unused.error());
  AdminChange change{.event_code = "CONTROLLER_ADDED",
                     .description = fmt::format("Add controller {} at site {}", row->name(), request.site())};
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
    change.description += fmt::format(", and remove {} once it votes", request.predecessor());
  }
  *settings.add_controllers() = *row;
  const std::set<PeerId> staying = select_controllers(settings, is_staying);
  if (staying.size() > kMaxControllerCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: the cluster has {} controllers, its limit; `controller move` replaces one",
                      kMaxControllerCount);
  }
  return check_site_loss(map, settings, staying).map([&] { return change; });
}

Result<AdminChange> plan_change(const ClusterMap& map, const ControllerStates& states,
                                const v1::RemoveControllerRequest& request, wire::ClusterSettings& settings) {
  const Result<wire::NodeInfo*> row = find_named_controller(settings, request.name());
  if (!row) return tl::unexpected(row.error());
  (*row)->set_is_leaving(true);
  for (wire::NodeInfo& other : *settings.mutable_controllers()) {
    if (other.successor() == (*row)->id()) other.clear_successor();
  }
  // An addition is no substitute until its controller has started.
  const std::set<PeerId> started = select_controllers(settings, [&](const wire::NodeInfo& other) {
    return !other.is_leaving() && (states.voters.contains(other.id()) || states.live.contains(other.id()));
  });
  const bool has_started = states.voters.contains((*row)->id()) || states.live.contains((*row)->id());
  return check_site_loss(map, settings, select_controllers(settings, is_staying))
      .and_then([&] { return has_started ? check_site_loss(map, settings, started) : Result<>(); })
      .map([&] {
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
  if (!can_pin_quorum(settings, *site, states.live)) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "refused: site {} is a quorum only with two or more controllers, all of them running; it has {}",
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
  if (settings.has_quorum_pin()) choose_other_voters(states.live, settings);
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
  if (const Result<> checked = check_running_quorum(settings, states); !checked)
    return tl::unexpected(checked.error());
  *change->update.mutable_settings() = std::move(settings);
  change->is_dry_run = request->is_dry_run();
  return change;
}

// Lets a controller leave once its successor votes, and deletes its row once the store has removed it.
void advance_departures(const ControllerStates& states, wire::ClusterSettings& settings,
                        wire::MapUpdate& update) {
  auto& rows = *settings.mutable_controllers();
  for (auto row = rows.begin(); row != rows.end();) {
    if (!is_staying(*row) && !states.voters.contains(row->id())) {
      TWINSTORE_PROBE("controller.remove_controller");
      add_event(update, "CONTROLLER_REMOVED", fmt::format("Controller {} has left the cluster", row->name()));
      settings.add_removed_controllers(row->id());
      row = rows.erase(row);
      continue;
    }
    if (!row->is_leaving() && states.voting.contains(row->successor())) {
      add_event(update, "CONTROLLER_LEAVING",
                fmt::format("Remove controller {}, whose successor votes", row->name()));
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

void ControllerPlanner::observe_controllers(const ClusterMap& map, const std::set<PeerId>& live, Time now) {
  const wire::ClusterSettings& settings = map.get_settings();
  const std::set<PeerId> controllers = select_controllers(settings, std::not_fn(&wire::NodeInfo::is_leaving));
  for (const SiteId site : {0U, 1U}) {
    const bool is_quorum = has_quorum(controllers, [&](PeerId id) {
      return live.contains(id) && find_controller(settings, id)->site() != 1 - site;
    });
    SiteQuorum& quorum = sites_[site];
    // If the site's own controllers are missing, no pin gives it a quorum.
    quorum.is_lost =
        quorum.loss_timer.add_sample(!is_quorum && can_pin_quorum(settings, site, live), now, kDrainPinDelay);
    quorum.has_returned = quorum.return_timer.add_sample(is_quorum, now, kDrainUnpinDelay);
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
