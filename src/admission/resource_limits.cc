#include "admission/resource_limits.h"

#include <algorithm>

#include "common/check.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// The limit exceeds the recent successes by this many requests, so that it can grow.
constexpr double kExtraCount = 2;

}  // namespace

bool ResourceLimits::has_room(ResourceId resource, Time now) const {
  const auto entry = states_.find(resource);
  if (entry == states_.end() || !entry->second.is_limited) return true;
  const State& state = entry->second;
  // The requests in progress may all wait for something else, which only a further one can show.
  return (!state.is_blocked &&
          static_cast<double>(state.active_count) < state.succeeded_count + kExtraCount) ||
         now - state.latest_start_time > period_ / 2;
}

std::optional<ResourceId> ResourceLimits::find_full_resource(const ResourceList& resources, Time now) const {
  const auto* full = std::ranges::find_if(resources, [&](ResourceId id) { return !has_room(id, now); });
  return full == resources.end() ? std::nullopt : std::optional(*full);
}

void ResourceLimits::start_request(const ResourceList& resources, Time now) {
  for (const ResourceId resource : resources) {
    State& state = states_[resource];
    ++state.active_count;
    state.latest_start_time = now;
  }
}

void ResourceLimits::finish_request(const ResourceList& resources, Time start_time, bool has_succeeded) {
  for (const ResourceId resource : resources) {
    State& state = states_.at(resource);
    TWINSTORE_CHECK(state.active_count > 0);
    --state.active_count;
    if (!has_succeeded) continue;
    ++state.succeeded_count;
    state.latest_succeeded_start_time = std::max(state.latest_succeeded_start_time, start_time);
  }
}

void ResourceLimits::adjust(Duration elapsed, Duration period) {
  period_ = period;
  absl::erase_if(
      states_, [](const auto& entry) { return entry.second.active_count == 0 && !entry.second.is_limited; });
  for (auto& [resource, state] : states_) {
    update_average(state.succeeded_count, 0, elapsed, period);
    state.is_limited = state.is_blocked = false;
  }
}

void ResourceLimits::keep_limit(ResourceId resource) { states_[resource].is_limited = true; }

void ResourceLimits::block_resource(ResourceId resource) {
  State& state = states_[resource];
  state.is_limited = state.is_blocked = true;
}

void ResourceLimits::add_late_request(ResourceList& resources, Time overtaking_time) {
  for (const ResourceId resource : std::exchange(resources, {})) {
    State& state = states_.at(resource);
    if (state.latest_succeeded_start_time > overtaking_time) {
      --state.active_count;
    } else {
      state.is_limited = true;
      resources.push_back(resource);
    }
  }
}

}  // namespace twinstore
