#pragma once

// The voter record in a SupervisorState tells stopped members which quorums etcd may have used, which they
// cannot ask etcd. It names the voters, and at most one controller that is joining or leaving them, so that
// etcd has one of two configurations. The start policy must hold in both.
//
// Only the leader's supervisor writes a record, and the others copy it from its statuses. etcd gets a change
// only after a quorum of the voters before it has stored the record that announces it. Enough members to
// resume under an earlier record include two of that quorum, so they learn of the change even if one of them
// was rolled back.

#include <set>
#include <vector>

#include "common/ids.h"
#include "twinstore/wire/etcd.pb.h"

namespace twinstore {

using VoterSet = std::set<PeerId>;

// The joining or leaving controller, or 0.
PeerId get_changing_voter(const wire::SupervisorState& state);
// The certain voters, and then the same with the changing one, if there is one.
std::vector<VoterSet> list_configurations(const wire::SupervisorState& state);
// The last of those.
VoterSet list_possible_voters(const wire::SupervisorState& state);

// Gives `state` the later of the two records, which must be of one generation. Returns whether that changed
// it.
bool merge_voter_record(const wire::SupervisorState& source, wire::SupervisorState& state);

}  // namespace twinstore
