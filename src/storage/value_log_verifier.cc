#include "storage/value_log_verifier.h"

namespace twinstore {
namespace {

constexpr size_t kStepBytes = size_t{8} << 20;
// Fractions of the interval. A value may come first in one pass, and last in the next.
constexpr double kPassDuration = 0.25;
constexpr double kPassPause = 0.4;
static_assert((2 * kPassDuration) + kPassPause < 1);

}  // namespace

void ValueLogVerifier::advance_verification(Duration interval) {
  if (is_reading_ || runtime_.now() - step_time_ < interval * pause_) return;
  step_time_ = runtime_.now();
  if (runs_.empty()) start_pass();
  pause_ = kPassPause;
  if (runs_.empty()) return;
  is_reading_ = true;
  const auto is_unread = [this](const ValueSpan& span) {
    return span.is_staging() ? staged_ids_.insert(span.id).second : staged_ids_.erase(span.id) == 0;
  };
  values_.read_log(runs_.front().first, runs_.front().second, kStepBytes, WorkClass::kScrub, is_unread,
                   [this, interval](const std::vector<LogEntry>& entries) {
                     finish_read(entries);
                     advance_verification(interval);
                   });
}

void ValueLogVerifier::start_pass() {
  std::map<VolumeId, LogIndex> last_indexes;
  pass_bytes_ = 0;
  for (const LoggedValueFile& file : values_.list_files()) {
    last_indexes[file.volume] = std::max(last_indexes[file.volume], file.last_index);
    pass_bytes_ += file.size;
  }
  for (const auto& [volume, last_index] : last_indexes) {
    for (const LogRun& run : log_.get_runs(volume)) {
      if (run.first <= last_index)
        runs_.emplace_back(volume, LogRun{run.epoch, run.first, std::min(run.last, last_index)});
    }
  }
}

void ValueLogVerifier::finish_read(const std::vector<LogEntry>& entries) {
  is_reading_ = false;
  auto& [volume, run] = runs_.front();
  run.first += std::max<size_t>(entries.size(), 1);
  if (entries.empty()) {
    // The log has trimmed the entry meanwhile.
    const std::vector<LogRun> stored = log_.get_runs(volume);
    const auto next =
        std::ranges::find_if(stored, [&](const LogRun& other) { return overlaps_range(other, run); });
    run.first = next == stored.end() ? run.last + 1 : std::max(run.first, next->first);
  }
  if (run.first > run.last) {
    runs_.pop_front();
    staged_ids_.clear();
  }
  size_t bytes = 0;
  for (const LogEntry& entry : entries) bytes += may_have_values(*entry.payload) ? entry.payload->size() : 0;
  pause_ = runs_.empty()
               ? kPassPause
               : kPassDuration * static_cast<double>(bytes) / static_cast<double>(pass_bytes_ + bytes + 1);
}

}  // namespace twinstore
