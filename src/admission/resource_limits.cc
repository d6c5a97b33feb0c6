#include "admission/resource_limits.h"

#include <algorithm>

#include "common/admission_times.h"
#include "common/check.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// The limit exceeds the recent successes by this many requests, so that it can grow.
constexpr double kExtraCount = 2;
// A longer wait shows contention, and the limit of a contended key aims at this one.
constexpr Duration kMaxLockWait = 50ms;

}  // namespace

bool ResourceLimits::has_room(ResourceId resource, Time now) const {
  const auto entry = states_.find(resource);
  if (entry == states_.end() || !entry->second.is_limited) return true;
  const State& state = entry->second;
  // The requests in progress may all wait for something else, which only a further one can show.
  const double max_count =
      state.succeeded_count * (state.contention_time ? contended_fraction_ : 1) + kExtraCount;
  return (!state.is_blocked && static_cast<double>(state.active_count) < max_count) ||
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

void ResourceLimits::record_lock_wait(const ResourceList& resources, Duration lock_wait, Time now) {
  if (lock_wait <= kMaxLockWait) return;
  TWINSTORE_PROBE("admission.limit_contended_key");
  // Which of the keys it waited for is unknown, but the limit of any other is not reached.
  for (const ResourceId resource : resources) {
    if ((resource & kKeyResourceFlag) == 0) continue;
    State& state = states_.at(resource);
    state.contention_time = now;
    state.is_limited = true;
  }
}

void ResourceLimits::adjust(Duration elapsed, Duration period, Duration latency, Time now) {
  period_ = period;
  contended_fraction_ = std::min(divide_durations(latency + kMaxLockWait, period), 1.0);
  absl::erase_if(
      states_, [](const auto& entry) { return entry.second.active_count == 0 && !entry.second.is_limited; });
  for (auto& [resource, state] : states_) {
    update_average(state.succeeded_count, 0, elapsed, period);
    if (state.contention_time && now - *state.contention_time > kSlowTimeConstant)
      state.contention_time.reset();
    state.is_limited = state.contention_time.has_value();
    state.is_blocked = false;
  }
}

void ResourceLimits::keep_limit(ResourceId resource, Time now) {
  State& state = states_[resource];
  state.is_limited = true;
  if (state.contention_time) state.contention_time = now;
}

void ResourceLimits::block_resource(ResourceId resource) {
  State& state = states_[resource];
  state.is_limited = state.is_blocked = true;
}

void ResourceLimits::add_late_request(ResourceList& resources, Time overtaking_time) {
  const bool has_contended_key = std::ranges::any_of(
      resources, [this](ResourceId resource) { return states_.at(resource).contention_time.has_value(); });
  for (const ResourceId resource : std::exchange(resources, {})) {
    State& state = states_.at(resource);
    if (has_contended_key ? !state.contention_time : state.latest_succeeded_start_time > overtaking_time) {
      --state.active_count;
    } else {
      state.is_limited = true;
      resources.push_back(resource);
    }
  }
}

}  // namespace twinstore
