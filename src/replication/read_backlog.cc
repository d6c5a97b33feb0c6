#include "replication/read_backlog.h"

#include <algorithm>
#include <numeric>

namespace twinstore {
namespace {

// A request also needs time for its other reads and its reply, and the estimate can be low.
constexpr int kRemainingTimePerDelay = 3;
// Keeps requests with long timeouts from filling the backlog that the others share.
constexpr Duration kMaxDelay = 600ms;
// The longest intervals are ignored, since the backlog of a pause ends by itself.
constexpr size_t kIgnoredSampleCount = 2;

}  // namespace

ReadBacklog::Entry::Entry(ReadBacklog& backlog, const Runtime& runtime)
    : backlog_(backlog.shared_from_this()), runtime_(runtime) {
  if (backlog.read_count_++ == 0) backlog.progress_time_ = runtime.now();
}

void ReadBacklog::Entry::record_completion() {
  const Time now = runtime_.now();
  ReadBacklog& backlog = *backlog_;
  backlog.intervals_[backlog.completion_count_++ % kSampleCount] =
      now - std::exchange(backlog.progress_time_, now);
  auto intervals = backlog.intervals_;
  constexpr int64_t kUsedCount = kSampleCount - kIgnoredSampleCount;
  std::ranges::nth_element(intervals, intervals.begin() + kUsedCount);
  backlog.time_per_read_ =
      std::accumulate(intervals.begin(), intervals.begin() + kUsedCount, Duration()) / kUsedCount;
}

Error ReadBacklog::make_refusal(VolumeId volume) {
  return {ErrorCode::kResourceExhausted,
          fmt::format("the disk of volume {} has too many waiting reads", volume), kMaxDelay / 1ms / 2};
}

bool ReadBacklog::is_too_long(Duration remaining_time, double round_count) const {
  return read_count_ * time_per_read_ * round_count >
         std::clamp(remaining_time / kRemainingTimePerDelay, 0ns, kMaxDelay);
}

}  // namespace twinstore
