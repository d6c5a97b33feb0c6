#pragma once

#include <algorithm>
#include <map>

#include "common/ids.h"
#include "common/runtime.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// How long volumes have been below their target of copies. The map has the wall time at which that began. It
// is converted when this process first sees it, so that a later step of the wall clock changes nothing.
class DegradationTimer {
 public:
  explicit DegradationTimer(const Runtime& runtime) : runtime_(runtime) {}

  void apply_update(const wire::MapUpdate& update) {
    for (const wire::VolumeInfo& volume : update.volumes()) {
      const uint64_t since_seconds = volume.degraded_since_seconds();
      if (since_seconds == 0) {
        starts_.erase(volume.id());
      } else if (Start& start = starts_[volume.id()]; start.wall_seconds != since_seconds) {
        const uint64_t now_seconds = std::max(since_seconds, runtime_.get_wall_micros() / 1'000'000);
        start = {since_seconds, runtime_.now() - std::chrono::seconds(now_seconds - since_seconds)};
      }
    }
  }

  [[nodiscard]] std::map<VolumeId, Duration> get_durations() const {
    const Time now = runtime_.now();
    std::map<VolumeId, Duration> durations;
    for (const auto& [volume, start] : starts_) durations[volume] = now - start.time;
    return durations;
  }

 private:
  struct Start {
    uint64_t wall_seconds = 0;
    Time time{};
  };

  const Runtime& runtime_;
  std::map<VolumeId, Start> starts_;
};

}  // namespace twinstore
