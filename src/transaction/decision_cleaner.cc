#include "transaction/decision_cleaner.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr Duration kCleanupInterval = 1s;

}  // namespace

void WatermarkTable::add_watermarks(const wire::Watermarks& watermarks) {
  for (const wire::Watermark& watermark : watermarks.watermarks()) {
    wire::Watermark& known = watermarks_[watermark.volume()];
    // At one timestamp the undecided attempts only become fewer.
    if (std::pair(watermark.timestamp(), known.undecided_attempts_size()) >
        std::pair(known.timestamp(), watermark.undecided_attempts_size())) {
      known = watermark;
    }
  }
}

bool WatermarkTable::has_decided(VolumeId volume, AttemptId attempt, Timestamp commit_timestamp) const {
  const auto found = watermarks_.find(volume);
  return found != watermarks_.end() && found->second.timestamp() >= commit_timestamp &&
         !std::ranges::binary_search(found->second.undecided_attempts(), attempt);
}

void DecisionCleaner::tick(Runtime& runtime) {
  const Time now = runtime.now();
  if (now < next_time_) return;
  next_time_ = now + draw_interval(runtime, kCleanupInterval);
  wire::Forget forget;
  forget.set_through_timestamp(std::exchange(previous_timestamp_, state_.get_max_timestamp()));
  bool drops_any = false;
  for (const auto& [id, decision] : state_.get_decided()) {
    if (decision.get_timestamp() > forget.through_timestamp()) continue;
    if (std::ranges::all_of(decision.participants, [&](VolumeId participant) {
          return watermarks_.has_decided(participant, id, decision.commit_timestamp);
        })) {
      drops_any = true;
    } else {
      TWINSTORE_PROBE("cleanup.retain_decision");
      forget.add_retained_attempts(id);
    }
  }
  if (!drops_any) return;
  // These may be decided before the command is applied.
  for (const auto& [id, prepare] : state_.get_prepared()) {
    if (prepare->timestamp() <= forget.through_timestamp()) forget.add_retained_attempts(id);
  }
  std::ranges::sort(*forget.mutable_retained_attempts());
  log_.add_forget(forget);
}

}  // namespace twinstore
