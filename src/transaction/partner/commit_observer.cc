#include "transaction/partner/commit_observer.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {

void CommitObserver::add_ack(const wire::AppendAck& ack) {
  wire::AppendAck& latest = acks_[{ack.volume(), ack.disk()}];
  // After a rollback to a copy of the map, epochs may fall.
  if (ack.epoch() != latest.epoch() || ack.incarnation() != latest.incarnation() ||
      ack.synced_index() > latest.synced_index())
    latest = ack;
}

bool CommitObserver::is_committed(const wire::PendingResult& result) const {
  TWINSTORE_CHECK(result.members_size() >= 2);
  return std::ranges::all_of(result.members(), [&](const wire::Member& member) {
    const auto entry = acks_.find({result.log(), member.disk()});
    if (entry == acks_.end()) return false;
    const wire::AppendAck& ack = entry->second;
    return ack.epoch() == result.epoch() && ack.incarnation() == member.incarnation() &&
           ack.synced_index() >= result.index();
  });
}

}  // namespace twinstore
