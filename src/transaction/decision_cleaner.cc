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
      for (const AttemptId attempt : watermark.undecided_attempts()) ++undecided_counts_[attempt];
      for (const AttemptId attempt : known.undecided_attempts()) {
        if (--undecided_counts_[attempt] == 0) undecided_counts_.erase(attempt);
      }
      known = watermark;
    }
  }
}

bool WatermarkTable::is_settled(const RetainedDecision& decision) const {
  return decision.participants.empty() ||
         (!undecided_counts_.contains(decision.attempt) &&
          std::ranges::all_of(decision.participants, [&](VolumeId volume) {
            const auto found = watermarks_.find(volume);
            return found != watermarks_.end() && found->second.timestamp() >= decision.commit_timestamp;
          }));
}

void DecisionCleaner::tick(Runtime& runtime) {
  const Time now = runtime.now();
  if (now < next_time_) return;
  next_time_ = now + draw_interval(runtime, kCleanupInterval);
  wire::Forget forget;
  forget.set_through_timestamp(std::exchange(previous_timestamp_, state_.get_max_timestamp()));
  bool drops_any = false;
  for (const RetainedDecision& decision : state_.get_decided().get_decisions()) {
    if (decision.get_timestamp() > forget.through_timestamp()) continue;
    if (watermarks_.is_settled(decision)) {
      drops_any = true;
    } else {
      TWINSTORE_PROBE("cleanup.retain_decision");
      forget.add_retained_attempts(decision.attempt);
    }
  }
  if (!drops_any) return;
  // These may be decided before the command is applied.
  for (const auto& [id, prepare] : state_.get_prepared()) {
    if (prepare->timestamp() <= forget.through_timestamp()) forget.add_retained_attempts(id);
  }
  std::ranges::sort(*forget.mutable_retained_attempts());
  log_.add_command(CommandKind::kForget, forget);
}

}  // namespace twinstore
