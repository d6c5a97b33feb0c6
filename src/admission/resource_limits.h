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
// The lock of a mutated key.
inline ResourceId make_key_resource(std::string_view key) {
  return std::hash<std::string_view>()(key) | ResourceId{1} << 63;
}

// Bounds the queue at a resource whose requests have left their CounterWindow because others overtook them.
// A resource has no limit until one of its requests is late. It then admits as many as succeeded during one
// period, which by Little's law makes each take that period.
class ResourceLimits {
 public:
  [[nodiscard]] bool has_room(ResourceId resource, Time now) const;
  [[nodiscard]] std::optional<ResourceId> find_full_resource(const ResourceList& resources, Time now) const;
  void start_request(const ResourceList& resources, Time now);
  void finish_request(const ResourceList& resources, Time start_time, bool has_succeeded);

  // Call once per kLoadSampleInterval. It ends every limit that the next three methods do not renew.
  void adjust(Duration elapsed, Duration period);
  void keep_limit(ResourceId resource);
  // Its backlog is of work that no request waits for, so successes say nothing about it.
  void block_resource(ResourceId resource);
  // For a request that is older than the period. It ceases to count at, and `resources` loses, those where a
  // request that started after `overtaking_time` has succeeded. The others get a limit.
  void add_late_request(ResourceList& resources, Time overtaking_time);

 private:
  struct State {
    size_t active_count = 0;
    // It decays with the period as its time constant.
    double succeeded_count = 0;
    Time latest_start_time{};
    Time latest_succeeded_start_time{};
    bool is_limited = false;
    bool is_blocked = false;
  };

  absl::flat_hash_map<ResourceId, State> states_;
  Duration period_{};
};

}  // namespace twinstore
