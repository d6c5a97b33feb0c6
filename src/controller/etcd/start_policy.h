#pragma once

// When a stopped etcd member may start (C10). docs/controllers.md explains the rules.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "controller/etcd/etcd_client.h"
#include "twinstore/wire/etcd.pb.h"

namespace twinstore {

// A member that has been resuming for this long has failed to form a quorum.
inline constexpr uint64_t kResumeStallMillis = 10000;

// What one supervisor knows at one instant.
struct StartEvidence {
  PeerId self = 0;
  // These three are from the ControllerRoster.
  std::map<PeerId, SiteId> controller_sites;
  std::set<PeerId> intended_voters;
  std::optional<SiteId> pinned_site;
  // The controllers that were heard from recently, `self` included. An outdated roster may lack some.
  std::map<PeerId, wire::SupervisorStatus> present;
  size_t node_count = 0;
  // The nodes that reported recently.
  size_t reporting_node_count = 0;
  // The highest revision that a node has applied, possibly before a restart.
  Revision highest_node_revision = 0;
  // The highest revision that a node has in memory, and that node.
  Revision loaded_node_revision = 0;
  NodeId loaded_node = 0;
  // The highest generation that a reporting node follows.
  uint64_t node_generation = 0;
};

enum class StartAction : uint8_t {
  kWait,
  // Create the etcd cluster.
  kBootstrap,
  // Ask the live quorum to restart the member, or to replace it with an empty one.
  kJoin,
  // Start the member as a voter, on its own data.
  kResume,
};

struct StartDecision {
  StartAction action = StartAction::kWait;
  std::string reason;
};

StartDecision decide_start(const StartEvidence& evidence);

// The Raft term in which a member resumes, above that of every earlier leader. A rolled-back member has
// forgotten its vote, and the other voter that knows the term may not resume. A second leader of that term
// would write entries that Raft cannot tell from those of the first.
uint64_t get_resume_term(const StartEvidence& evidence);

bool is_witness(const StartEvidence& evidence, PeerId controller);
uint64_t find_highest_generation(const StartEvidence& evidence);
// Whether nodes follow a generation that no present controller knows, and so refuse the maps of any quorum of
// these.
bool is_superseded(const StartEvidence& evidence);

// Whether the member holds data of the highest generation in `evidence`.
bool has_current_data(const StartEvidence& evidence, const wire::SupervisorStatus& status);

// Whether a stopped voter may restart on its own data instead of being replaced. `leader` must have been read
// after a commit that began after `status` was received. A quorum of the others then holds every committed
// entry that the member may have forgotten.
bool can_restart(const StartEvidence& evidence, const wire::SupervisorStatus& status,
                 const EtcdLeaderProgress& leader);

// Whether a present controller is in a quorum whose maps the nodes accept.
bool has_serving_quorum(const StartEvidence& evidence);

// Each fails, with the reason, if an operator may not take that action on controller `self`.
Result<> check_restart_confirmation(const StartEvidence& evidence);
Result<> check_forced_recovery(const StartEvidence& evidence);
Result<> check_replacement(const StartEvidence& evidence);

}  // namespace twinstore
