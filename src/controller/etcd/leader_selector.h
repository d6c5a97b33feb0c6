#pragma once

#include <optional>

#include "common/runtime.h"
#include "controller/etcd/start_policy.h"

namespace twinstore {

// Decides whether the controller beside a supervisor is the active one. etcd's leadership does not suffice: a
// member keeps its connections after the other processes have begun to refuse its controller.
class LeaderSelector {
 public:
  // Call at every tick. `evidence` has no relayed statuses.
  void observe_evidence(Time now, const StartEvidence& evidence, bool is_member_leader);
  // Call whenever this controller tries to commit `revision`.
  void record_commit(Time now, Revision revision);

  // Any two controllers that hear a quorum hear a common one.
  [[nodiscard]] bool is_selected(bool is_member_leader) const {
    return is_eligible_ && (is_member_leader || is_substitute_);
  }
  // Whether this controller acts for a leader whose controller is silent.
  [[nodiscard]] bool is_substitute() const { return is_eligible_ && is_substitute_; }
  // Whether it has missed a quorum's statuses so briefly that its own pause may be the cause.
  [[nodiscard]] bool is_isolation_unconfirmed(Time now) const;
  // Whether another controller keeps committing while this one is selected, as one of an earlier release does
  // when no other hears it.
  [[nodiscard]] bool has_rival_writer(Time now) const;

 private:
  // Since this controller was last selected.
  struct WriteHistory {
    Revision own_revision = 0;
    std::optional<Time> first_rival_time;
    Time last_rival_time{};
  };

  bool is_eligible_ = false;
  bool is_substitute_ = false;
  Time leader_controller_seen_at_{};
  std::optional<Time> isolated_since_;
  WriteHistory writes_;
};

}  // namespace twinstore
