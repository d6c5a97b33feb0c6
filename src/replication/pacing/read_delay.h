#pragma once

#include <algorithm>

#include "common/runtime.h"
#include "twinstore/wire/peer.pb.h"

namespace twinstore {

// The longest time that a fetch has lately waited for a source to read its data. A source that lacks CPU or
// has a slow disk queues few replies, so its queue alone would make it the targets' first choice.
class ReadDelay {
 public:
  void add_sample(Duration delay, Time now) {
    if (delay < get_delay(now)) return;
    delay_ = delay;
    sample_time_ = now;
  }

  // Adds the delay to the queue times in `heartbeat`.
  void add_to_heartbeat(wire::Heartbeat& heartbeat, Time now) const {
    const int64_t delay_ms = get_delay(now) / 1ms;
    if (delay_ms == 0) return;
    const auto add_delay = [&](uint32_t queue_ms) {
      return static_cast<uint32_t>(std::min<int64_t>(queue_ms + delay_ms, UINT32_MAX));
    };
    wire::Heartbeat::Repair& repair = *heartbeat.mutable_repair();
    repair.set_link_queue_ms(add_delay(repair.link_queue_ms()));
    repair.set_site_queue_ms(add_delay(repair.site_queue_ms()));
  }

 private:
  // A sample falls to 0 in this many times its own duration. A slow source is then tried again.
  static constexpr int kDecayFactor = 8;

  [[nodiscard]] Duration get_delay(Time now) const {
    return std::max<Duration>(0ns, delay_ - ((now - sample_time_) / kDecayFactor));
  }

  Duration delay_{};
  Time sample_time_{};
};

}  // namespace twinstore
