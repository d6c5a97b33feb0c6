#pragma once

#include <optional>

#include "common/topology.h"
#include "common/transport.h"
#include "controller/etcd/etcd_client.h"
#include "controller/etcd/start_policy.h"

namespace twinstore {

// Runs beside the etcd leader, and replaces stopped members one at a time: it removes the old member, adds
// a learner, and promotes the learner once it has caught up. A replacement has a new Raft identity, so what
// its disk held, or forgot, does not matter.
class MembershipManager {
 public:
  MembershipManager(Runtime& runtime, Transport& transport, EtcdClient& client, const Topology& topology)
      : runtime_(runtime), transport_(transport), client_(client), topology_(topology) {}

  // Takes the next step, unless one is in progress. Call periodically while this member leads.
  void advance_replacement(const StartEvidence& evidence);

 private:
  struct Learner {
    PeerId controller = 0;
    uint64_t attempt_id = 0;
    uint64_t member_id = 0;
    // The leader's applied index when the learner was added.
    uint64_t required_index = 0;
  };

  void handle_members(const std::vector<EtcdMember>& members);
  void advance_learner(const EtcdMember& learner, const std::vector<EtcdMember>& members);
  void begin_replacement(const std::vector<EtcdMember>& members);
  void send_grant(const std::vector<EtcdMember>& members);
  Completion<> make_step_completion(std::string description);

  Runtime& runtime_;
  Transport& transport_;
  EtcdClient& client_;
  const Topology& topology_;
  StartEvidence evidence_;
  std::optional<Learner> learner_;
  bool is_busy_ = false;
  Time next_step_at_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
