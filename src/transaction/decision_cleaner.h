#pragma once

#include <absl/container/flat_hash_map.h>

#include "transaction/command_log.h"
#include "transaction/volume_state.h"

namespace twinstore {

// The highest watermark heard of for each volume. A watermark is a fact about committed state, so it
// stays true whoever reports it and however late it arrives.
class WatermarkTable {
 public:
  void add_watermarks(const wire::Watermarks& watermarks);
  // Whether every participant is known to have committed `decision`.
  [[nodiscard]] bool is_settled(const RetainedDecision& decision) const;

 private:
  absl::flat_hash_map<VolumeId, wire::Watermark> watermarks_;
  // The number of watermarks that list each attempt as undecided.
  absl::flat_hash_map<AttemptId, int> undecided_counts_;
};

// Makes an owner's volume forget the decisions that no participant can still ask for (C7). It costs no
// message per transaction: owners broadcast their volumes' watermarks periodically.
class DecisionCleaner {
 public:
  DecisionCleaner(const VolumeState& state, const WatermarkTable& watermarks, CommandLog& log)
      : state_(state), watermarks_(watermarks), log_(log) {}

  void tick(Runtime& runtime);

 private:
  const VolumeState& state_;
  const WatermarkTable& watermarks_;
  CommandLog& log_;
  Time next_time_{};
  // The volume's timestamp at the previous pass. Only older decisions are dropped, so that the horizon
  // trails the prepares in transit by half a second or more.
  Timestamp previous_timestamp_ = 0;
};

}  // namespace twinstore
