#pragma once

// Which changes of the controllers' votes are safe. etcd changes one voter at a time, so its supervisor asks
// before every step, and a command is accepted only if such steps lead to its result.

#include <map>
#include <optional>
#include <set>

#include "common/ids.h"

namespace twinstore {

struct Voter {
  SiteId site = 0;
  // Its etcd member runs and has caught up.
  bool is_voting = true;

  auto operator<=>(const Voter&) const = default;
};

// The controllers that count toward the quorum.
using Voters = std::map<PeerId, Voter>;

// The sites of the controllers that are to leave, or are ready to join.
using VoteChanges = std::map<PeerId, SiteId>;

struct VoteDefect {
  enum class Kind : uint8_t {
    kNoQuorum,
    // Nothing would detect its rollback.
    kSingleVoter,
    // The loss of `site` would leave no quorum.
    kSiteLoss,
  };

  Kind kind;
  SiteId site = 0;
};

size_t count_site_voters(const Voters& voters, SiteId site);
// Whether the voting ones outside `lost_sites` are a quorum.
bool has_voting_quorum(const Voters& voters, const std::set<SiteId>& lost_sites = {});

// What forbids the change from `before` to `after`. It must keep the quorum, and the ability to survive the
// loss of each site, both now and once the unchanged voters that are down have returned. The loss of
// `pinned_site` may be traded for that of the other.
std::optional<VoteDefect> judge_vote_change(const Voters& before, const Voters& after,
                                            std::optional<SiteId> pinned_site);

// Removes `id` if it is a voter, and otherwise adds it as a voting one of `site`.
Voters toggle_voter(Voters voters, PeerId id, SiteId site);

// Whether the change of `id`, one of `changing`, may be the next step. One voter in each location can grow by
// no safe step, and is no state to stay in, so additions to both sites are judged together.
bool can_change_vote(const Voters& voters, PeerId id, const VoteChanges& changing,
                     std::optional<SiteId> pinned_site);

// The one of `changing` whose change comes next, or 0. Voters that do not vote leave first, then witnesses
// and others join, and those that vote leave last, `leader` after all others.
PeerId choose_vote_change(const Voters& voters, const VoteChanges& changing,
                          std::optional<SiteId> pinned_site, PeerId leader = 0);

}  // namespace twinstore
