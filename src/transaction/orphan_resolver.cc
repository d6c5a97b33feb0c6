#include "transaction/orphan_resolver.h"

#include "common/check.h"

namespace twinstore {
namespace {

constexpr Duration kBlockedDuration = 3s;

}  // namespace

OrphanResolver::OrphanResolver(const OwnerContext& owner, const wire::Prepare& prepare)
    : owner_(owner), prepare_(prepare), tally_(prepare) {
  TWINSTORE_PROBE("attempt.resolve_orphan");
  tally_.add_vote(make_prepared_vote(prepare, owner.get_settled_durability(prepare.timestamp())));
}

void OrphanResolver::send_queries() {
  ++query_round_count_;
  for (const VolumeId volume : tally_.get_missing_volumes()) {
    // The coordinator's map may have had a keyspace that this node's does not have yet.
    if (!owner_.node.map.get_volumes().contains(volume)) continue;
    wire::PeerMessage message;
    wire::VoteQuery& query = *message.mutable_vote_query();
    query.set_volume(volume);
    query.set_attempt_id(prepare_.attempt_id());
    query.set_start_timestamp(prepare_.start_timestamp());
    query.set_asking_volume(owner_.volume);
    owner_.node.send_to_owner(volume, std::move(message));
  }
}

void OrphanResolver::add_vote(const wire::Vote& vote) {
  // A partial list cannot show that all have prepared, so only the first participant's decision counts.
  if (prepare_.has_partial_participants() && vote.kind() == wire::Vote::KIND_PREPARED &&
      vote.volume() != owner_.volume)
    return;
  tally_.add_vote(vote);
}

bool OrphanResolver::is_blocked() const { return query_round_count_ * kQueryInterval > kBlockedDuration; }

}  // namespace twinstore
