#pragma once

#include "common/runtime.h"
#include "controller/etcd/etcd_client.h"

namespace twinstore {

// Defragments one member's database when most of its file is free, and clears etcd's NOSPACE alarm, which
// would stop every map change until an operator disarmed it.
class SpaceManager {
 public:
  SpaceManager(Runtime& runtime, EtcdClient& client) : runtime_(runtime), client_(client) {}

  // Call periodically while the member is in the quorum.
  void reclaim_space(const EtcdMemberStatus& status);

 private:
  void defragment_database(bool should_disarm);
  void disarm_alarms();

  Runtime& runtime_;
  EtcdClient& client_;
  bool is_busy_ = false;
  Time next_check_at_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
