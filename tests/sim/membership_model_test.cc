// plan_membership_step() and decide_start() on a model of etcd's members: their logs, the configuration that
// each knows, and the voter records of their supervisors. After every step of random changes, crashes and
// changes of leader, a blackout with one rolled-back member must not let a stale log win an election.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "cluster/controller_votes.h"
#include "common/topology.h"
#include "controller/etcd/membership_policy.h"
#include "controller/etcd/voter_record.h"
#include "sim/random.h"

namespace twinstore::sim {
namespace {

using Configuration = std::vector<ConfiguredMember>;

constexpr PeerId kControllerCount = 8;
constexpr int kStepCount = 300;
constexpr int kBlackoutsPerStep = 6;

// What a controller's disk holds.
struct Image {
  uint64_t member_id = 0;
  uint64_t log_index = 0;
  uint64_t commit_index = 0;
  wire::SupervisorState state;
};

struct ModelController {
  Image image;
  std::vector<Image> earlier_images;
  bool is_up = true;
  bool is_member_running = false;
  bool needs_replacement = false;
};

class MembershipModel {
 public:
  explicit MembershipModel(uint64_t seed) : random_(seed) {
    const PeerId voter_count = random_.choose({3U, 5U, 7U});
    for (PeerId id = 1; id <= voter_count; ++id) {
      configurations_[0].push_back({.id = id, .controller = id});
      intended_.insert(id);
    }
    for (PeerId id = 1; id <= kControllerCount; ++id) {
      Image& image = controllers_[id].image;
      image.state.set_generation(1);
      image.state.mutable_voters()->Add(intended_.begin(), intended_.end());
      if (id > voter_count) continue;
      image.member_id = id;
      image.log_index = 1;
      controllers_[id].is_member_running = true;
    }
  }

  // Keeps the quorum alive, so that the changes go on.
  void inject_fault() {
    const PeerId id = random_.draw_integer(1, kControllerCount);
    ModelController& controller = controllers_[id];
    const int64_t kind = random_.draw_integer(0, 19);
    // The map never intends fewer than three voters.
    if (kind == 0 && (intended_.erase(id) == 0 || intended_.size() < 3)) intended_.insert(id);
    if (kind == 1 && id != leader_) {
      const bool was_running = std::exchange(controller.is_member_running, false);
      controller.is_up = !is_quorum(list_running_voters());
      controller.is_member_running = controller.is_up && was_running;
      controller.needs_replacement |= !controller.is_up && random_.draw_chance(0.5);
    }
    if (kind == 2 || kind == 3) controller.is_up = true;
    if (kind == 4) elect_leader(id);
  }

  void start_all_controllers() {
    for (auto& [id, controller] : controllers_) controller.is_up = true;
    has_faults_ = false;
  }

  // One round of the leader's MembershipManager.
  void advance_membership() {
    const StartEvidence evidence = exchange_statuses();
    commit_entry();
    restart_members();
    if (!has_membership_work(evidence) && learner_.member_id == 0) return;
    Configuration configuration = get_configuration();
    for (ConfiguredMember& member : configuration) {
      member.is_acknowledging = controllers_[member.controller].is_member_running;
      // The leader notices a learner's failure late.
      if (member.is_learner && !member.is_acknowledging && random_.draw_chance(0.3)) learner_ = {};
    }
    MembershipStep step = plan_membership_step(evidence, configuration, learner_);
    switch (step.action) {
      case MembershipAction::kWait:
        return;
      case MembershipAction::kWriteRecord:
        step.record.set_voter_record_index(index_);
        commit_entry();
        merge_voter_record(step.record, controllers_[leader_].image.state);
        return;
      case MembershipAction::kTransferLeadership:
        controllers_[step.controller].image.log_index = index_;
        return elect_leader(step.controller);
      case MembershipAction::kPromoteLearner:
        learner_ = {};
        return change_configuration([&](Configuration& members) {
          std::ranges::find(members, step.member_id, &ConfiguredMember::id)->is_learner = false;
        });
      case MembershipAction::kRemoveMember:
      case MembershipAction::kReplaceVoter:
        remove_member(step);
        if (step.action == MembershipAction::kRemoveMember || (has_faults_ && random_.draw_chance(0.3)))
          return;
        [[fallthrough]];
      default:
        return add_member(step.controller, step.action == MembershipAction::kAddLearner);
    }
  }

  // Returns the members that resume, of those that come back from a blackout.
  std::map<PeerId, Image> resume_after_blackout() {
    const PeerId rolled_back = random_.draw_integer(1, kControllerCount);
    std::map<PeerId, Image> images;
    StartEvidence evidence = make_empty_evidence();
    for (const auto& [id, controller] : controllers_) {
      if (has_faults_ && random_.draw_chance(0.25)) continue;
      const bool is_rolled_back = has_faults_ && id == rolled_back && !controller.earlier_images.empty();
      images[id] = is_rolled_back ? random_.choose(controller.earlier_images) : controller.image;
      evidence.present[id] = make_status(id, images[id]);
    }
    std::erase_if(images, [&](const auto& entry) {
      evidence.self = entry.first;
      return decide_start(evidence).action != StartAction::kResume;
    });
    return images;
  }

  // Whether one of `members` wins an election among them, by the configuration that it knows.
  [[nodiscard]] bool can_elect_leader(const std::map<PeerId, Image>& members, bool is_stale) const {
    return std::ranges::any_of(members, [&](const auto& candidate) {
      const Image& image = candidate.second;
      const std::set<uint64_t> voters =
          list_voter_ids(std::prev(configurations_.upper_bound(image.commit_index))->second);
      const size_t vote_count = std::ranges::count_if(members, [&](const auto& voter) {
        return voters.contains(voter.second.member_id) && voter.second.log_index <= image.log_index;
      });
      return (image.log_index < index_) == is_stale && voters.contains(image.member_id) &&
             vote_count >= get_quorum_size(voters.size());
    });
  }

  [[nodiscard]] std::string describe_blackout(const std::map<PeerId, Image>& resumed) const {
    std::string text = fmt::format("last index {}\n", index_);
    for (const auto& [index, members] : configurations_)
      text += fmt::format("voter ids from index {}: {}\n", index, list_voter_ids(members));
    for (const auto& [id, controller] : controllers_) {
      const Image& image = resumed.contains(id) ? resumed.at(id) : controller.image;
      text += fmt::format("controller {}{}: id {}, log {}, commit {}, {}\n", id,
                          resumed.contains(id) ? " resumes" : "", image.member_id, image.log_index,
                          image.commit_index, image.state.ShortDebugString());
    }
    return text;
  }

  [[nodiscard]] bool has_intended_voters() const {
    const wire::SupervisorState& record = controllers_.at(leader_).image.state;
    return list_configurations(record) == std::vector{intended_} && list_running_voters() == intended_ &&
           get_configuration().size() == intended_.size();
  }

 private:
  static std::set<uint64_t> list_voter_ids(const Configuration& members) {
    std::set<uint64_t> ids;
    for (const ConfiguredMember& member : members) {
      if (!member.is_learner) ids.insert(member.id);
    }
    return ids;
  }

  static wire::SupervisorStatus make_status(PeerId id, const Image& image) {
    wire::SupervisorStatus status;
    status.set_controller(id);
    *status.mutable_state() = image.state;
    status.set_log_index(image.log_index);
    status.set_log_commit_index(image.commit_index);
    return status;
  }

  [[nodiscard]] const Configuration& get_configuration() const { return configurations_.rbegin()->second; }

  [[nodiscard]] bool is_voter(PeerId id) const {
    return list_voter_ids(get_configuration()).contains(controllers_.at(id).image.member_id);
  }

  [[nodiscard]] std::set<PeerId> list_running_voters() const {
    std::set<PeerId> voters;
    for (const auto& [id, controller] : controllers_) {
      if (controller.is_member_running && is_voter(id)) voters.insert(id);
    }
    return voters;
  }

  [[nodiscard]] bool is_quorum(const std::set<PeerId>& voters) const {
    return voters.size() >= get_quorum_size(list_voter_ids(get_configuration()).size());
  }

  // The leader and, amid faults, as few other voters as make a quorum.
  std::set<PeerId> draw_quorum() {
    std::set<PeerId> quorum = list_running_voters();
    EXPECT_TRUE(is_quorum(quorum)) << "a change has lost the quorum";
    for (int attempt = has_faults_ ? 6 : 0; attempt > 0; --attempt) {
      std::set<PeerId> smaller = quorum;
      smaller.erase(random_.choose(quorum));
      if (smaller.contains(leader_) && is_quorum(smaller)) quorum = smaller;
    }
    return quorum;
  }

  [[nodiscard]] StartEvidence make_empty_evidence() const {
    StartEvidence evidence{.self = leader_, .intended_voters = intended_, .highest_node_revision = 1};
    // Among witnesses, every change that keeps the quorum is allowed.
    for (const auto& [id, controller] : controllers_) evidence.controller_sites[id] = kWitnessSite;
    return evidence;
  }

  // The leader hears a quorum, and its own status reaches only some controllers.
  StartEvidence exchange_statuses() {
    const std::set<PeerId> quorum = draw_quorum();
    wire::SupervisorState& leader_state = controllers_[leader_].image.state;
    StartEvidence evidence = make_empty_evidence();
    for (auto& [id, controller] : controllers_) {
      if (random_.draw_chance(0.1)) controller.earlier_images.push_back(controller.image);
      if (!controller.is_up || (has_faults_ && !quorum.contains(id) && random_.draw_chance(0.3))) continue;
      merge_voter_record(controller.image.state, leader_state);
      if (!has_faults_ || random_.draw_chance(0.4)) merge_voter_record(leader_state, controller.image.state);
      wire::SupervisorStatus& status = evidence.present[id] = make_status(id, controller.image);
      status.set_has_quorum(controller.is_member_running && is_voter(id));
      status.set_is_join_requested(!controller.is_member_running);
      status.set_needs_replacement(controller.needs_replacement);
    }
    *evidence.present[leader_].mutable_state() = leader_state;
    return evidence;
  }

  // A log's commit index is one entry behind, because etcd syncs it only with the next entry.
  void commit_entry() {
    ++index_;
    for (const PeerId id : draw_quorum()) {
      controllers_[id].image.log_index = index_;
      controllers_[id].image.commit_index = index_ - 1;
    }
  }

  void restart_members() {
    const uint64_t record_index = controllers_[leader_].image.state.voter_record_index();
    for (auto& [id, controller] : controllers_) {
      if (!controller.is_up || controller.is_member_running) continue;
      controller.needs_replacement |= !is_voter(id) || controller.image.commit_index < record_index;
      controller.is_member_running = !controller.needs_replacement;
    }
  }

  void elect_leader(PeerId id) {
    if (!list_running_voters().contains(id) || controllers_[id].image.log_index < index_) return;
    leader_ = id;
    learner_ = {};
  }

  void change_configuration(const std::function<void(Configuration&)>& change) {
    Configuration members = get_configuration();
    change(members);
    commit_entry();
    configurations_[index_] = std::move(members);
  }

  void remove_member(const MembershipStep& step) {
    change_configuration([&](Configuration& members) {
      std::erase_if(members, [&](const ConfiguredMember& member) { return member.id == step.member_id; });
    });
    controllers_[step.controller].is_member_running = false;
    learner_ = {};
  }

  void add_member(PeerId id, bool is_learner) {
    const uint64_t member_id = kControllerCount + index_;
    change_configuration([&](Configuration& members) { members.push_back({member_id, id, is_learner}); });
    ModelController& controller = controllers_[id];
    merge_voter_record(controllers_[leader_].image.state, controller.image.state);
    controller.image.member_id = member_id;
    controller.image.log_index = controller.image.commit_index = is_learner ? index_ : 0;
    controller.is_member_running = true;
    controller.needs_replacement = false;
    if (is_learner) learner_ = {.member_id = member_id, .is_caught_up = true};
  }

  Random random_;
  std::map<PeerId, ModelController> controllers_;
  std::set<PeerId> intended_;
  // By the index of the entry that created each.
  std::map<uint64_t, Configuration> configurations_;
  // The last committed entry.
  uint64_t index_ = 1;
  PeerId leader_ = 1;
  KnownLearner learner_;
  bool has_faults_ = true;
};

TEST(MembershipModel, BlackoutAtAnyStepElectsNoStaleLeaderAndChangesComplete) {
  int election_count = 0;
  constexpr uint64_t kSeedCount = 200;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    MembershipModel model(seed);
    for (int step = 0; step < kStepCount; ++step) {
      model.inject_fault();
      model.advance_membership();
      ASSERT_FALSE(HasFailure()) << "step " << step;
      for (int blackout = 0; blackout < kBlackoutsPerStep; ++blackout) {
        const std::map<PeerId, Image> members = model.resume_after_blackout();
        ASSERT_FALSE(model.can_elect_leader(members, /*is_stale=*/true)) << model.describe_blackout(members);
        election_count += model.can_elect_leader(members, /*is_stale=*/false) ? 1 : 0;
      }
    }
    model.start_all_controllers();
    for (int step = 0; step < 100; ++step) model.advance_membership();
    ASSERT_TRUE(model.has_intended_voters());
    ASSERT_TRUE(model.can_elect_leader(model.resume_after_blackout(), /*is_stale=*/false));
  }
  // A policy that never resumes would be safe too.
  EXPECT_GT(election_count, kSeedCount * kStepCount * kBlackoutsPerStep / 10);
}

}  // namespace
}  // namespace twinstore::sim
