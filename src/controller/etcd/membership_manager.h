#pragma once

#include <functional>
#include <optional>

#include "common/transport.h"
#include "controller/etcd/controller_roster.h"
#include "controller/etcd/etcd_client.h"
#include "controller/etcd/membership_policy.h"

namespace twinstore {

// Runs beside the etcd leader. It lets stopped members start, and carries out plan_membership_step(). A
// member whose log passes can_restart() keeps its data and identity. Any other is replaced, one at a time. A
// replacement has a new Raft identity, so what its disk held, or forgot, does not matter.
class MembershipManager {
 public:
  // Durably merges a state with a new voter record into this supervisor's.
  using RecordWriter = std::function<void(const wire::SupervisorState&)>;

  MembershipManager(Runtime& runtime, Transport& transport, EtcdClient& client,
                    const ControllerRoster& roster, RecordWriter write_record)
      : runtime_(runtime),
        transport_(transport),
        client_(client),
        roster_(roster),
        write_record_(std::move(write_record)) {}

  // Takes the next step, unless one is in progress. Call periodically while this member leads. Unless
  // `is_roster_current`, it only restarts members.
  void advance_membership(const StartEvidence& evidence, bool is_roster_current);
  // For a follower whose controller acts in the place of the leader's, while that keeps committing.
  void remove_unheard_leader(const StartEvidence& evidence);

 private:
  // The member that this process has added last, until it has started or, as a learner, is promoted.
  struct Joiner {
    PeerId controller = 0;
    uint64_t attempt_id = 0;
    uint64_t member_id = 0;
    bool is_learner = false;
    // The leader's applied index when the member was added.
    uint64_t required_index = 0;
    std::string initial_cluster{};
  };

  // Null if the joiner's controller is absent, or has begun another attempt.
  [[nodiscard]] const wire::SupervisorStatus* find_joiner_status(const StartEvidence& evidence) const;
  [[nodiscard]] std::string get_controller_name(PeerId controller) const;
  void list_members();
  void read_leader_progress(const std::vector<EtcdMember>& members);
  void decide_restarts(const std::vector<EtcdMember>& members, const EtcdLeaderProgress& leader);
  MembershipStep plan_step(const std::vector<EtcdMember>& members, const EtcdLeaderProgress& leader);
  void take_step(MembershipStep step, std::vector<EtcdMember> members, uint64_t commit_index);
  void write_record(wire::SupervisorState record, uint64_t commit_index);
  void add_member(PeerId controller, const std::vector<EtcdMember>& members, bool is_learner);
  void send_replacement_grant(const StartEvidence& evidence);
  void send_grant(const StartEvidence& evidence, PeerId controller, wire::JoinGrant grant);
  Completion<> make_step_completion(std::string description);

  Runtime& runtime_;
  Transport& transport_;
  EtcdClient& client_;
  const ControllerRoster& roster_;
  RecordWriter write_record_;
  // These two are of the step in progress.
  StartEvidence evidence_;
  bool is_roster_current_ = false;
  std::optional<Joiner> joiner_;
  // The entry that a member must have to count as acknowledging. It is kept for several steps, so that
  // distant members have time to.
  uint64_t recent_index_ = 0;
  Time recent_index_expires_at_{};
  bool is_busy_ = false;
  Time next_step_at_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
