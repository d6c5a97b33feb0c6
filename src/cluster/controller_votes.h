#pragma once

// Which controllers the cluster map intends to vote. The metadata store follows one member at a time.

#include <algorithm>
#include <optional>
#include <set>

#include "common/ids.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// Every controller that is not leaving; of those, only the pinned ones while the quorum is pinned.
std::set<PeerId> list_intended_voters(const wire::ClusterSettings& settings);

std::optional<SiteId> get_pinned_site(const wire::ClusterSettings& settings);

// Null if there is none.
const wire::NodeInfo* find_controller(const wire::ClusterSettings& settings, PeerId id);

constexpr size_t get_quorum_size(size_t voter_count) { return voter_count / 2 + 1; }

// Whether `is_counted` accepts more than half of `voters`.
bool has_quorum(const std::set<PeerId>& voters, const auto& is_counted) {
  return static_cast<size_t>(std::ranges::count_if(voters, is_counted)) >= get_quorum_size(voters.size());
}

}  // namespace twinstore
