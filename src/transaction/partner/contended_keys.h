#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "common/ids.h"
#include "common/runtime.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// The keys on which this entry node's recent transactions waited for an overwrite, or made one wait. They
// only guide the choice of a coordinator, so a wrong answer costs nothing but time.
class ContendedKeys {
 public:
  // For a transaction whose record was appended.
  void record_transaction(const wire::TransactionPlan& plan, const wire::LockTiming& timing, Time now);
  // The volume of the most written of these keys that `plan` overwrites, or 0.
  [[nodiscard]] VolumeId find_hottest_volume(const wire::TransactionPlan& plan) const;
  void tick(Time now);

 private:
  struct KeyState {
    // Contention would be no measure, since it falls on the key that gets its choice of coordinator.
    uint32_t write_count = 0;
    Time contention_time{};
  };

  absl::flat_hash_map<std::string, KeyState> states_;
  Time next_decay_time_{};
};

}  // namespace twinstore
