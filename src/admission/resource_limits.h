#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string_view>

#include "common/ids.h"
#include "common/runtime.h"

namespace twinstore {

// Something that only some requests need, and for which they may queue. A node's id stands for that node.
using ResourceId = uint64_t;
using ResourceList = absl::InlinedVector<ResourceId, 4>;

// The paced transfer of staged values, which small commits overtake.
inline constexpr ResourceId kStagingResource = ResourceId{1} << 32;
inline constexpr ResourceId kKeyResourceFlag = ResourceId{1} << 63;
// The lock of a mutated key.
inline ResourceId make_key_resource(std::string_view key) {
  return std::hash<std::string_view>()(key) | kKeyResourceFlag;
}

// Bounds the queue at a resource whose requests have left their CounterWindow because others overtook them.
// A resource has no limit until one of its requests is late. It then admits as many as succeeded during one
// period, which by Little's law makes each take that period.
//
// A key is contended while commits that mutate it report long waits for locks. It then admits only as many as
// keep that wait short, because a commit that waits at the owner holds its other keys and its slot.
class ResourceLimits {
 public:
  [[nodiscard]] bool has_room(ResourceId resource, Time now) const;
  [[nodiscard]] std::optional<ResourceId> find_full_resource(const ResourceList& resources, Time now) const;
  void start_request(const ResourceList& resources, Time now);
  void finish_request(const ResourceList& resources, Time start_time, bool has_succeeded);
  void record_lock_wait(const ResourceList& resources, Duration lock_wait, Time now);

  // Call once per kLoadSampleInterval, with the `latency` of a request that waits for no lock. It ends every
  // limit that neither contention nor the next three methods renew.
  void adjust(Duration elapsed, Duration period, Duration latency, Time now);
  void keep_limit(ResourceId resource, Time now);
  // Its backlog is of work that no request waits for, so successes say nothing about it.
  void block_resource(ResourceId resource);
  // For a request that is older than the period. It ceases to count at, and `resources` loses, those where a
  // request that started after `overtaking_time` has succeeded, or that a contended key excuses. The others
  // get a limit.
  void add_late_request(ResourceList& resources, Time overtaking_time);

 private:
  struct State {
    size_t active_count = 0;
    // It decays with the period as its time constant.
    double succeeded_count = 0;
    Time latest_start_time{};
    Time latest_succeeded_start_time{};
    // Set while it is contended.
    std::optional<Time> contention_time;
    bool is_limited = false;
    bool is_blocked = false;
  };

  absl::flat_hash_map<ResourceId, State> states_;
  Duration period_{};
  // Of the recent successes, the fraction that a contended key may have in progress.
  double contended_fraction_ = 1;
};

}  // namespace twinstore
