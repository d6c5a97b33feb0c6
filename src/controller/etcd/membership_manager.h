#pragma once

#include <optional>

#include "common/topology.h"
#include "common/transport.h"
#include "controller/etcd/etcd_client.h"
#include "controller/etcd/start_policy.h"

namespace twinstore {

// Runs beside the etcd leader, and lets stopped members start. A member whose log passes can_restart() keeps
// its data and identity. Any other is replaced, one at a time. A replacement has a new Raft identity, so what
// its disk held, or forgot, does not matter. It is added as a voter directly after the removal, because four
// voters would not survive the loss of a site. Only a member that enlarges the quorum, as after a forced
// recovery, first catches up as a learner.
class MembershipManager {
 public:
  MembershipManager(Runtime& runtime, Transport& transport, EtcdClient& client, const Topology& topology)
      : runtime_(runtime), transport_(transport), client_(client), topology_(topology) {}

  // Takes the next step, unless one is in progress. Call periodically while this member leads.
  void advance_membership(const StartEvidence& evidence);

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
    // See SupervisorState. 0 if the member takes the place of one that was just removed.
    uint64_t enlargement_index = 0;
  };

  // Null if the joiner's controller is absent, or has begun another attempt.
  [[nodiscard]] const wire::SupervisorStatus* find_joiner_status(const StartEvidence& evidence) const;
  void list_members();
  void read_leader_progress(const std::vector<EtcdMember>& members);
  void decide_restarts(const std::vector<EtcdMember>& members, const EtcdLeaderProgress& leader);
  void handle_members(const std::vector<EtcdMember>& members, uint64_t commit_index);
  void advance_learner(const EtcdMember& learner);
  void begin_replacement(std::vector<EtcdMember> members, uint64_t commit_index);
  void add_member(const ControllerSpec& controller, const std::vector<EtcdMember>& members,
                  uint64_t enlargement_index);
  void send_replacement_grant(const StartEvidence& evidence);
  void send_grant(const StartEvidence& evidence, PeerId controller, wire::JoinGrant grant);
  Completion<> make_step_completion(std::string description);

  Runtime& runtime_;
  Transport& transport_;
  EtcdClient& client_;
  const Topology& topology_;
  StartEvidence evidence_;
  std::optional<Joiner> joiner_;
  bool is_busy_ = false;
  Time next_step_at_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
