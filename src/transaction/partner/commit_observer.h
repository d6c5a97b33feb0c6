#pragma once

#include <map>

#include "common/ids.h"
#include "twinstore/wire/replication.pb.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// An entry node's view of other nodes' commit logs. It applies the owner's own test for a commit to copies of
// the members' acknowledgements, and so learns the result half a link round trip before the owner (P3).
class CommitObserver {
 public:
  void add_ack(const wire::AppendAck& ack);
  [[nodiscard]] bool is_committed(const wire::PendingResult& result) const;

 private:
  // The latest of each member, by its log and disk.
  std::map<std::pair<VolumeId, DiskId>, wire::AppendAck> acks_;
};

}  // namespace twinstore
