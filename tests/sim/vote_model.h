#pragma once

// The production commands, ControllerPlanner and plan_membership_step() on etcd's membership alone, without
// logs or time. A VoteModel is a small value, so a search can visit every state.

#include <map>
#include <string>

#include "controller/controller_changes.h"
#include "controller/etcd/membership_policy.h"

namespace twinstore {

enum class ProcessState : uint8_t {
  kDown,
  kUp,
  // The controller reports, and its etcd cannot start.
  kMemberBlocked,
};

class VoteModel {
 public:
  // Ids are those of ControllerIndex.
  explicit VoteModel(size_t witness_count);

  // The commands return whether they were accepted. An added controller has get_next_id(), and is down.
  bool add_controller(SiteId site, PeerId predecessor = 0);
  bool remove_controller(PeerId id);
  bool set_pinned(SiteId site, bool is_pinned);
  bool set_drained(SiteId site, bool is_drained);
  void recover_on(PeerId survivor);

  void set_process_state(PeerId id, ProcessState state);
  void set_member_running(PeerId id);
  // A rollback has the same effect while a quorum is alive: the member is replaced.
  void erase_data(PeerId id);

  // These need a quorum. `leader` is one of list_voting().
  void take_membership_step(PeerId leader);
  void run_planner(bool have_timers_expired);
  // Takes both kinds of step until neither changes anything. Returns false if they never end.
  [[nodiscard]] bool finish_steps();

  [[nodiscard]] const wire::ClusterSettings& get_settings() const { return settings_; }
  [[nodiscard]] PeerId get_next_id() const;
  [[nodiscard]] ProcessState get_process_state(PeerId id) const { return machines_.at(id).state; }
  // Of the announced change, or 0.
  [[nodiscard]] PeerId get_changing_controller() const;
  [[nodiscard]] bool has_announced_change() const { return get_changing_controller() != 0; }
  [[nodiscard]] std::set<PeerId> list_recorded_voters() const;
  [[nodiscard]] bool has_learner() const;
  // These three count etcd's own voters, and share no code with judge_vote_change().
  [[nodiscard]] std::set<PeerId> list_voters() const;
  [[nodiscard]] std::set<PeerId> list_voting() const;
  [[nodiscard]] bool has_quorum_without(std::optional<SiteId> lost_site) const;
  // Equal for equal states.
  [[nodiscard]] std::string describe_state() const;

 private:
  enum class Role : uint8_t { kNone, kLearner, kVoter };

  struct Machine {
    SiteId site = 0;
    ProcessState state = ProcessState::kDown;
    Role role = Role::kNone;
    // Of the member that has `role`.
    bool has_data = false;

    [[nodiscard]] bool is_member_running() const { return state == ProcessState::kUp && has_data; }
  };

  [[nodiscard]] ClusterMap make_map() const;
  [[nodiscard]] ControllerStates make_states() const;
  [[nodiscard]] StartEvidence make_evidence(PeerId leader) const;
  bool call_admin(const std::string& method, const google::protobuf::Message& request);

  wire::ClusterSettings settings_;
  // Every supervisor has the leader's record.
  wire::SupervisorState record_;
  std::map<PeerId, Machine> machines_;
};

}  // namespace twinstore
