// Visits every state of a VoteModel that a bounded number of commands and faults reaches, in every order and
// at every step of the changes. TWINSTORE_VOTE_BOUNDS="COMMANDS FAULTS" replaces the bounds.

#include <gtest/gtest.h>

#include <deque>
#include <sstream>
#include <unordered_set>

#include "cluster/controller_votes.h"
#include "common/topology.h"
#include "tests/sim/vote_model.h"

namespace twinstore {
namespace {

constexpr std::array<SiteId, 2> kSites = {0, 1};

bool is_failover_ready(const VoteModel& model) {
  return model.has_quorum_without(0) && model.has_quorum_without(1);
}

std::vector<wire::NodeInfo> list_rows(const VoteModel& model) {
  return {model.get_settings().controllers().begin(), model.get_settings().controllers().end()};
}

bool is_up(const VoteModel& model, PeerId id) { return model.get_process_state(id) == ProcessState::kUp; }

// `model`, in which the members run that also vote in `other`.
VoteModel start_common_voters(VoteModel model, const VoteModel& other) {
  for (const PeerId id : other.list_voters()) {
    if (model.list_voters().contains(id)) model.set_member_running(id);
  }
  return model;
}

// From one voter in each location, while a further controller of each site runs. No single addition is safe.
bool is_growing_from_three(const VoteModel& model) {
  std::multiset<SiteId> voter_sites;
  std::set<SiteId> joiner_sites;
  for (const wire::NodeInfo& row : list_rows(model)) {
    if (model.list_voters().contains(row.id())) {
      voter_sites.insert(row.site());
    } else if (is_up(model, row.id())) {
      joiner_sites.insert(row.site());
    }
  }
  return voter_sites == std::multiset<SiteId>{0, 1, kWitnessSite} &&
         std::ranges::includes(joiner_sites, kSites);
}

// Follows docs/controllers.md, if no controller that is down or blocked ever returns. Returns whether
// failover is restored.
bool restore_failover(VoteModel& model) {
  const auto add_controller = [&](SiteId site, PeerId predecessor) {
    const PeerId id = model.get_next_id();
    if (model.add_controller(site, predecessor)) model.set_process_state(id, ProcessState::kUp);
  };
  for (int round = 0; round < 4; ++round) {
    const std::vector<wire::NodeInfo> rows = list_rows(model);
    // A controller whose removal keeps waiting is stopped.
    for (const wire::NodeInfo& row : rows) {
      if (round > 0 && (row.is_leaving() || row.id() == model.get_changing_controller()))
        model.set_process_state(row.id(), ProcessState::kDown);
    }
    if (!model.has_quorum_without(std::nullopt)) {
      const auto survivor = std::ranges::find_if(
          rows, [&](const wire::NodeInfo& row) { return is_up(model, row.id()) && !row.is_leaving(); });
      if (survivor == rows.end()) return true;
      model.recover_on(survivor->id());
    }
    for (const SiteId site : kSites) {
      model.set_drained(site, false);
      model.set_pinned(site, false);
    }
    for (const wire::NodeInfo& row : rows) {
      if (!model.finish_steps()) return false;
      if (is_failover_ready(model)) return true;
      if (is_up(model, row.id())) continue;
      model.set_process_state(row.id(), ProcessState::kDown);
      const bool is_successor =
          std::ranges::count(list_rows(model), row.id(), &wire::NodeInfo::successor) > 0;
      is_successor ? static_cast<void>(model.remove_controller(row.id()))
                   : add_controller(row.site(), row.id());
    }
  }
  return model.finish_steps() && is_failover_ready(model);
}

class VoteCheck {
 public:
  VoteCheck(size_t witness_count, int command_count, int fault_count) {
    add_state({VoteModel(witness_count), command_count, fault_count}, "start");
    while (!queue_.empty() && violation_.empty()) {
      current_ = std::move(queue_.front());
      queue_.pop_front();
      expand_state();
    }
  }

  // With the shortest trace that leads to it. Empty if there is none.
  [[nodiscard]] const std::string& get_violation() const { return violation_; }
  [[nodiscard]] size_t get_state_count() const { return visited_.size(); }
  [[nodiscard]] const std::set<std::string>& get_accepted_commands() const { return accepted_commands_; }

 private:
  struct TraceEntry {
    std::string action;
    size_t parent_index = 0;
  };

  struct State {
    VoteModel model{1};
    int remaining_commands = 0;
    int remaining_faults = 0;
    // The announced change was allowed in an earlier state. An event since then counts as following it.
    bool is_change_overtaken = false;
    size_t trace_index = 0;
  };

  void add_state(State state, const std::string& action) {
    state.is_change_overtaken &= state.model.has_announced_change();
    const std::string key = fmt::format("{}{}{}{}", state.model.describe_state(), state.remaining_commands,
                                        state.remaining_faults, state.is_change_overtaken);
    if (!visited_.insert(std::hash<std::string>()(key)).second) return;
    trace_.push_back({action, std::exchange(state.trace_index, trace_.size())});
    queue_.push_back(std::move(state));
  }

  void require(bool holds, std::string_view property, const VoteModel& result) {
    if (holds || !violation_.empty()) return;
    std::string actions;
    for (size_t index = current_.trace_index; index != 0; index = trace_[index].parent_index)
      actions.insert(0, trace_[index].action + ", ");
    violation_ = fmt::format("{}\nafter: {}\nfrom: {}\nto:   {}", property, actions,
                             current_.model.describe_state(), result.describe_state());
  }

  void expand_state() {
    const VoteModel& model = current_.model;
    const bool has_quorum = model.has_quorum_without(std::nullopt);
    const bool is_settled = !has_quorum || !expand_steps();
    // Every other state leads to a settled one.
    if (is_settled && repairable_.insert(model.describe_state()).second) {
      VoteModel repaired = model;
      require(restore_failover(repaired), "the documented commands restore failover", repaired);
    }
    if (has_quorum && current_.remaining_commands > 0) expand_commands();
    expand_events();
  }

  // Returns whether a step changes the state.
  bool expand_steps() {
    const VoteModel& model = current_.model;
    std::set<std::string> results = {model.describe_state()};
    const auto add_step = [&](const std::string& action, const auto& take_step) {
      State next = current_;
      take_step(next.model);
      if (!results.insert(next.model.describe_state()).second) return;
      check_step(next.model);
      next.is_change_overtaken |=
          is_growing_from_three(model) ||
          get_pinned_site(next.model.get_settings()) != get_pinned_site(model.get_settings());
      add_state(std::move(next), action);
    };
    for (const PeerId leader : model.list_voting())
      add_step("step", [&](VoteModel& next) { next.take_membership_step(leader); });
    for (const bool have_timers_expired : {false, true})
      add_step("plan", [&](VoteModel& next) { next.run_planner(have_timers_expired); });
    return results.size() > 1;
  }

  void check_step(const VoteModel& next) {
    const VoteModel& model = current_.model;
    const wire::ClusterSettings& settings = model.get_settings();
    const size_t voter_count = model.list_voters().size();
    require(next.has_quorum_without(std::nullopt), "a step keeps the quorum", next);
    if (!model.has_announced_change() && next.list_voters().contains(next.get_changing_controller())) {
      std::set<PeerId> remaining = next.list_voting();
      remaining.erase(next.get_changing_controller());
      require(voter_count > 2 && 2 * remaining.size() >= voter_count,
              "a removal is announced only if it can follow", next);
    }
    require(voter_count == 1 || next.list_voters().size() > 1, "a step keeps two voters", next);
    // Status has counted the voter whose member is being replaced.
    const bool is_replacing =
        !model.has_announced_change() && model.list_recorded_voters() != model.list_voters();
    for (const SiteId site : kSites) {
      const bool is_exempt = get_pinned_site(settings) == site || current_.is_change_overtaken ||
                             voter_count == 1 || is_replacing;
      require(is_exempt || !model.has_quorum_without(site) || next.has_quorum_without(site),
              "a step keeps the quorum for the loss of a site that is not pinned", next);
      require(is_exempt || !start_common_voters(model, next).has_quorum_without(site) ||
                  start_common_voters(next, model).has_quorum_without(site),
              "a step keeps that quorum for the time when the other voters are back", next);
    }
    if (next.get_settings().quorum_pin().is_for_drain() && !settings.has_quorum_pin() &&
        !model.has_announced_change())
      require(!model.has_quorum_without(settings.drained_site()), "a drain pins the quorum only if needed",
              next);
    for (const wire::NodeInfo& row : settings.controllers()) {
      const wire::NodeInfo* next_row = find_controller(next.get_settings(), row.id());
      require(row.is_leaving() || (next_row != nullptr && !next_row->is_leaving()) ||
                  model.get_process_state(row.successor()) != ProcessState::kDown,
              "a moved controller stays until its successor runs", next);
    }
  }

  // `is_effective` gets the state in which the steps end, if nothing else happens.
  void try_command(const std::string& name, PeerId target, const auto& run_command,
                   const auto& is_effective) {
    State next = current_;
    if (!run_command(next.model)) return;
    accepted_commands_.insert(name);
    const std::string action = target == 0 ? name : fmt::format("{} c{}", name, target - kFirstControllerId);
    if (settled_commands_.insert(std::hash<std::string>()(action + next.model.describe_state())).second) {
      VoteModel settled = next.model;
      require(settled.finish_steps(), "the steps end after " + action, settled);
      require(is_effective(settled), "the accepted command has its effect: " + action, settled);
    }
    --next.remaining_commands;
    next.is_change_overtaken = true;
    add_state(std::move(next), action);
  }

  // Whether a controller runs without a vote and could not use one, which no other can know, or has returned
  // although it is being moved.
  [[nodiscard]] bool has_obstructing_controller() const {
    const VoteModel& model = current_.model;
    return std::ranges::any_of(list_rows(model), [&](const wire::NodeInfo& row) {
      return (model.get_process_state(row.id()) == ProcessState::kMemberBlocked &&
              !model.list_voters().contains(row.id())) ||
             (is_up(model, row.id()) && row.successor() != 0 && row.site() != kWitnessSite);
    });
  }

  void expand_commands() {
    const VoteModel& model = current_.model;
    // The command may then have to wait, which is safe.
    const bool may_wait = has_obstructing_controller() || model.has_announced_change() || model.has_learner();
    const bool do_all_vote = model.list_voting() == model.list_recorded_voters();
    const auto is_any_state = [](const VoteModel&) { return true; };
    const auto is_complete_once_all_run = [&](VoteModel settled) {
      const PeerId added = model.get_next_id();
      for (const wire::NodeInfo& row : list_rows(settled)) {
        if (!row.is_leaving() && row.successor() == 0) settled.set_process_state(row.id(), ProcessState::kUp);
      }
      return settled.finish_steps() &&
             (may_wait || (settled.list_voters().contains(added) ==
                               list_intended_voters(settled.get_settings()).contains(added) &&
                           std::ranges::count(list_rows(settled), added, &wire::NodeInfo::successor) == 0));
    };
    for (const SiteId site : {0U, kWitnessSite}) {
      try_command(
          site == 0 ? "add north" : "add witness", 0,
          [&](VoteModel& next) { return next.add_controller(site); }, is_complete_once_all_run);
    }
    for (const wire::NodeInfo& row : list_rows(model)) {
      try_command(
          "move", row.id(), [&](VoteModel& next) { return next.add_controller(row.site(), row.id()); },
          is_complete_once_all_run);
      try_command(
          "remove", row.id(), [&](VoteModel& next) { return next.remove_controller(row.id()); },
          [&](const VoteModel& settled) {
            return may_wait || !do_all_vote || !settled.list_voters().contains(row.id());
          });
    }
    for (const SiteId site : kSites) {
      const std::string name = model.get_settings().site_names(static_cast<int>(site));
      try_command(
          "pin " + name, 0, [&](VoteModel& next) { return next.set_pinned(site, true); },
          [&](const VoteModel& settled) { return may_wait || settled.has_quorum_without(1 - site); });
      try_command(
          "drain " + name, 0, [&](VoteModel& next) { return next.set_drained(site, true); },
          [&](const VoteModel& settled) {
            return may_wait || !can_serve_alone(settled, 1 - site) || settled.has_quorum_without(site);
          });
      if (get_pinned_site(model.get_settings()) == site)
        try_command("unpin", 0, [&](VoteModel& next) { return next.set_pinned(site, false); }, is_any_state);
      if (model.get_settings().has_drained_site() && model.get_settings().drained_site() == site)
        try_command(
            "undrain", 0, [&](VoteModel& next) { return next.set_drained(site, false); }, is_any_state);
    }
  }

  // Whether `site` has two or more controllers, and all run.
  static bool can_serve_alone(const VoteModel& model, SiteId site) {
    std::vector<wire::NodeInfo> rows = list_rows(model);
    std::erase_if(rows, [&](const wire::NodeInfo& row) { return row.site() != site || row.is_leaving(); });
    return rows.size() >= 2 && std::ranges::all_of(rows, [&](const wire::NodeInfo& row) {
             return is_up(model, row.id()) && row.successor() == 0;
           });
  }

  void add_event(const std::string& action, int fault_count, const auto& apply_event) {
    if (current_.remaining_faults < fault_count) return;
    State next = current_;
    apply_event(next.model);
    next.remaining_faults -= fault_count;
    next.is_change_overtaken = true;
    add_state(std::move(next), action);
  }

  void expand_events() {
    const VoteModel& model = current_.model;
    const std::vector<wire::NodeInfo> rows = list_rows(model);
    for (const wire::NodeInfo& row : rows) {
      const auto set_state = [&](ProcessState state) {
        return [&row, state](VoteModel& next) { next.set_process_state(row.id(), state); };
      };
      if (model.get_process_state(row.id()) != ProcessState::kMemberBlocked)
        add_event("block " + row.name(), 1, set_state(ProcessState::kMemberBlocked));
      if (!is_up(model, row.id())) {
        add_event("start " + row.name(), 0, set_state(ProcessState::kUp));
        continue;
      }
      add_event("crash " + row.name(), 1, set_state(ProcessState::kDown));
      add_event("empty " + row.name(), 1, [&](VoteModel& next) { next.erase_data(row.id()); });
      if (!model.has_quorum_without(std::nullopt))
        add_event("recover " + row.name(), 0, [&](VoteModel& next) { next.recover_on(row.id()); });
    }
    // For the winner, a link cut is the loss of the other site.
    for (const SiteId site : kSites) {
      for (const bool are_witnesses_lost : {false, true}) {
        add_event(fmt::format("lose site {}{}", site, are_witnesses_lost ? " and the witnesses" : ""),
                  are_witnesses_lost ? 2 : 1, [&](VoteModel& next) {
                    for (const wire::NodeInfo& row : rows) {
                      if (row.site() == site || (are_witnesses_lost && row.site() == kWitnessSite))
                        next.set_process_state(row.id(), ProcessState::kDown);
                    }
                  });
      }
    }
  }

  std::deque<State> queue_;
  State current_;
  std::vector<TraceEntry> trace_;
  // These two have 64-bit hashes.
  std::unordered_set<size_t> visited_;
  std::unordered_set<size_t> settled_commands_;
  std::unordered_set<std::string> repairable_;
  std::set<std::string> accepted_commands_;
  std::string violation_;
};

struct Bounds {
  size_t witness_count;
  int command_count;
  int fault_count;
};

std::ostream& operator<<(std::ostream& stream, const Bounds& bounds) {
  return stream << fmt::format("{} witnesses, {} commands, {} faults", bounds.witness_count,
                               bounds.command_count, bounds.fault_count);
}

class VoteCheckTest : public testing::TestWithParam<Bounds> {};

TEST_P(VoteCheckTest, NoAcceptedCommandCostsTheQuorum) {
  Bounds bounds = GetParam();
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  if (const char* text = std::getenv("TWINSTORE_VOTE_BOUNDS"))
    std::istringstream(text) >> bounds.command_count >> bounds.fault_count;
  const VoteCheck check(bounds.witness_count, bounds.command_count, bounds.fault_count);
  std::cout << bounds << ": " << check.get_state_count() << " states\n";
  ASSERT_TRUE(check.get_violation().empty()) << check.get_violation();
  // Refusing everything would be safe too.
  for (const char* command : {"move", "pin north", "drain north"})
    EXPECT_TRUE(check.get_accepted_commands().contains(command)) << command;
}

INSTANTIATE_TEST_SUITE_P(Bounds, VoteCheckTest,
                         testing::Values(Bounds{1, 2, 1}, Bounds{1, 3, 0}, Bounds{3, 1, 1}, Bounds{3, 2, 0},
                                         Bounds{1, 1, 2}));

TEST(VoteKnownIssueTest, GrowthFromOneVoterInEachLocationIsExpectedToExposeASiteLoss) {
  VoteModel model(1);
  // Indexes 1 and 3 are the second controllers of the sites.
  const auto set_states = [&](const std::vector<PeerId>& indexes, ProcessState state) {
    for (const PeerId index : indexes) model.set_process_state(kFirstControllerId + index, state);
  };
  set_states({1, 3}, ProcessState::kDown);
  model.recover_on(kFirstControllerId);
  ASSERT_TRUE(model.finish_steps() && is_failover_ready(model));
  set_states({1, 3}, ProcessState::kUp);
  for (int step = 0; step < 20 && is_failover_ready(model); ++step)
    model.take_membership_step(kFirstControllerId);
  ASSERT_FALSE(is_failover_ready(model))
      << "the issue is fixed: delete this test and is_growing_from_three()";
  ASSERT_TRUE(model.finish_steps() && is_failover_ready(model));
  GTEST_SKIP() << "expected failure: between the two additions, one site has half of the votes";
}

}  // namespace
}  // namespace twinstore
