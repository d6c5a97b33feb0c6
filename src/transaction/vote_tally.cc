#include "transaction/vote_tally.h"

#include <algorithm>

namespace twinstore {

wire::Vote make_prepared_vote(const wire::Prepare& prepare, v1::Durability durability) {
  wire::Vote vote;
  vote.set_kind(wire::Vote::KIND_PREPARED);
  vote.set_volume(prepare.volume());
  vote.set_timestamp(prepare.timestamp());
  if (!prepare.mutations().empty() || !prepare.transaction_id().empty()) vote.set_durability(durability);
  *vote.mutable_results() = prepare.results();
  return vote;
}

VoteTally::VoteTally(const wire::Prepare& prepare)
    : missing_(prepare.participants().begin(), prepare.participants().end()) {
  decision_.set_attempt_id(prepare.attempt_id());
  decision_.set_start_timestamp(prepare.start_timestamp());
}

void VoteTally::add_vote(const wire::Vote& vote) {
  if (is_decided() || vote.kind() == wire::Vote::KIND_EXPIRED) return;
  if (vote.kind() != wire::Vote::KIND_PREPARED) {
    missing_.clear();
    decision_.set_commit_timestamp(vote.timestamp());
    decision_.set_durability(vote.durability());
    *decision_.mutable_results() = vote.results();
    return;
  }
  const auto voter = std::ranges::find(missing_, vote.volume());
  if (voter == missing_.end()) return;
  missing_.erase(voter);
  decision_.set_commit_timestamp(std::max(decision_.commit_timestamp(), vote.timestamp()));
  if (vote.durability() != v1::DURABILITY_UNSPECIFIED &&
      decision_.durability() != v1::DURABILITY_TWO_DISK_GROUPS) {
    decision_.set_durability(vote.durability());
  }
  decision_.mutable_results()->MergeFrom(vote.results());
  if (is_decided()) {
    std::sort(
        decision_.mutable_results()->begin(), decision_.mutable_results()->end(),
        [](const v1::AddResult& first, const v1::AddResult& second) { return first.key() < second.key(); });
  }
}

}  // namespace twinstore
