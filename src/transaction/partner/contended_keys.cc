#include "transaction/partner/contended_keys.h"

#include <algorithm>

#include "transaction/record_operation.h"

namespace twinstore {
namespace {

// Write counts are halved this often, and the keys without contention in that time are dropped.
constexpr Duration kDecayInterval = 1s;
constexpr size_t kMaxKeyCount = 1024;

absl::string_view get_key(const RecordOperation& mutation) {
  return {mutation.key.data(), mutation.key.size()};
}

}  // namespace

void ContendedKeys::record_transaction(const wire::TransactionPlan& plan, const wire::LockTiming& timing,
                                       Time now) {
  for (const wire::Lock& part : plan.parts()) {
    const bool is_contended = std::ranges::count(timing.contended_volumes(), part.volume()) > 0;
    if (!is_contended && states_.empty()) continue;
    for (const RecordOperation& mutation : decode_operations(part.mutations())) {
      if (mutation.is_add()) continue;
      const auto entry = is_contended && states_.size() < kMaxKeyCount
                             ? states_.try_emplace(get_key(mutation)).first
                             : states_.find(get_key(mutation));
      if (entry == states_.end()) continue;
      ++entry->second.write_count;
      if (is_contended) entry->second.contention_time = now;
    }
  }
}

VolumeId ContendedKeys::find_hottest_volume(const wire::TransactionPlan& plan) const {
  if (states_.empty()) return 0;
  VolumeId volume = 0;
  uint32_t max_count = 0;
  for (const wire::Lock& part : plan.parts()) {
    for (const RecordOperation& mutation : decode_operations(part.mutations())) {
      const auto entry = states_.find(get_key(mutation));
      if (entry == states_.end() || entry->second.write_count <= max_count || mutation.is_add()) continue;
      // A key with a condition follows no holder. It needs the shortest commit, which a partner gives.
      if (std::ranges::count(decode_operations(part.conditions()), mutation.key, &RecordOperation::key) > 0)
        continue;
      max_count = entry->second.write_count;
      volume = part.volume();
    }
  }
  return volume;
}

void ContendedKeys::tick(Time now) {
  if (now < next_decay_time_) return;
  next_decay_time_ = now + kDecayInterval;
  absl::erase_if(states_,
                 [now](const auto& entry) { return now - entry.second.contention_time > kDecayInterval; });
  for (auto& [key, state] : states_) state.write_count -= state.write_count / 2;
}

}  // namespace twinstore
