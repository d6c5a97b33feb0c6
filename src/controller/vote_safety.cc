#include "controller/vote_safety.h"

#include <algorithm>
#include <array>
#include <vector>

#include "cluster/controller_votes.h"
#include "common/topology.h"

namespace twinstore {
namespace {

// `voters`, in which those that are also in `others` vote.
Voters assume_common_voters_vote(Voters voters, const Voters& others) {
  for (auto& [id, voter] : voters) voter.is_voting |= others.contains(id);
  return voters;
}

std::optional<VoteDefect> judge_site_losses(const Voters& before, const Voters& after,
                                            std::optional<SiteId> pinned_site) {
  for (const SiteId site : {0U, 1U}) {
    // A pin moves from one site to the other through an addition after which neither loss is survived.
    const bool is_traded =
        site == pinned_site && (after.size() > before.size() || has_voting_quorum(after, {1 - site}));
    if (!is_traded && has_voting_quorum(before, {site}) && !has_voting_quorum(after, {site}))
      return VoteDefect{VoteDefect::Kind::kSiteLoss, site};
  }
  return std::nullopt;
}

}  // namespace

size_t count_site_voters(const Voters& voters, SiteId site) {
  return std::ranges::count(voters, site, [](const auto& entry) { return entry.second.site; });
}

bool has_voting_quorum(const Voters& voters, const std::set<SiteId>& lost_sites) {
  const size_t voting_count = std::ranges::count_if(voters, [&](const auto& entry) {
    return entry.second.is_voting && !lost_sites.contains(entry.second.site);
  });
  return voting_count >= get_quorum_size(voters.size());
}

std::optional<VoteDefect> judge_vote_change(const Voters& before, const Voters& after,
                                            std::optional<SiteId> pinned_site) {
  if (!has_voting_quorum(after)) return VoteDefect{VoteDefect::Kind::kNoQuorum};
  // After a forced recovery, a second copy of the map comes first.
  if (before.size() == 1) return std::nullopt;
  if (after.size() == 1) return VoteDefect{VoteDefect::Kind::kSingleVoter};
  if (const auto defect = judge_site_losses(before, after, pinned_site)) return defect;
  return judge_site_losses(assume_common_voters_vote(before, after), assume_common_voters_vote(after, before),
                           pinned_site);
}

Voters toggle_voter(Voters voters, PeerId id, SiteId site) {
  if (voters.erase(id) == 0) voters[id] = {.site = site};
  return voters;
}

bool can_change_vote(const Voters& voters, PeerId id, const VoteChanges& changing,
                     std::optional<SiteId> pinned_site) {
  const Voters after = toggle_voter(voters, id, changing.at(id));
  if (!judge_vote_change(voters, after, pinned_site)) return true;
  const auto is_only_voter = [&](SiteId site) { return count_site_voters(voters, site) == 1; };
  if (voters.contains(id) || !std::ranges::all_of(std::array{0U, 1U, kWitnessSite}, is_only_voter))
    return false;
  return std::ranges::any_of(changing, [&](const auto& second) {
    return !after.contains(second.first) && second.second != kWitnessSite &&
           !judge_vote_change(voters, toggle_voter(after, second.first, second.second), pinned_site);
  });
}

PeerId choose_vote_change(const Voters& voters, const VoteChanges& changing,
                          std::optional<SiteId> pinned_site, PeerId leader) {
  std::vector<std::pair<PeerId, SiteId>> candidates(changing.begin(), changing.end());
  std::ranges::stable_sort(candidates, {}, [&](const auto& candidate) {
    const auto& [id, site] = candidate;
    if (voters.contains(id) && !voters.at(id).is_voting) return 0;
    if (voters.contains(id)) return id == leader ? 5 : 4;
    if (site == kWitnessSite) return 1;
    // A site's second voter precedes the other's first, which avoids one voter in each location.
    return count_site_voters(voters, site) > 0 ? 2 : 3;
  });
  for (const auto& [id, site] : candidates) {
    if (can_change_vote(voters, id, changing, pinned_site)) return id;
  }
  return 0;
}

}  // namespace twinstore
