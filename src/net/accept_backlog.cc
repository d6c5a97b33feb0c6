#include "net/accept_backlog.h"

#include <cmath>

namespace twinstore {
namespace {

constexpr Duration kCountHalfLife = 2s;
constexpr double kMinCloseCount = 0.25;
// Of an equal share. Light sources together leave the rest to the ranked ones.
constexpr double kLightShare = 0.5;
// Bounds the cost of one selection.
constexpr int kMaxComparedCount = 4096;

}  // namespace

void AcceptBacklog::push_task(uint32_t source_hash, AcceptTask task) {
  const Time now = runtime_.now();
  decay_counts(now);
  (is_light(source_hash) ? light_entries_ : ranked_entries_).push_back({now, source_hash, std::move(task)});
}

bool AcceptBacklog::is_light(uint32_t source_hash) const {
  const auto closes = close_counts_.find(source_hash);
  return closes == close_counts_.end() ||
         closes->second * static_cast<double>(close_counts_.size()) <= kLightShare * handshake_count_;
}

// A storm's first connections arrive before any has closed.
void AcceptBacklog::demote_entries() {
  std::list<Entry> demoted;
  while (!light_entries_.empty() && !is_light(light_entries_.front().source_hash))
    demoted.splice(demoted.end(), light_entries_, light_entries_.begin());
  if (demoted.empty()) return;
  ranked_entries_.merge(
      demoted, [](const Entry& left, const Entry& right) { return left.arrival_time < right.arrival_time; });
}

void AcceptBacklog::record_close(uint32_t source_hash) {
  decay_counts(runtime_.now());
  ++close_counts_[source_hash];
}

void AcceptBacklog::decay_counts(Time now) {
  if (now - decay_time_ < kCountHalfLife) return;
  const double factor = std::exp2(-1.0 * (now - std::exchange(decay_time_, now)) / kCountHalfLife);
  handshake_count_ *= factor;
  for (auto& [source_hash, count] : close_counts_) count *= factor;
  absl::erase_if(close_counts_, [](const auto& entry) { return entry.second < kMinCloseCount; });
}

void AcceptBacklog::run_next_task() {
  const Time now = runtime_.now();
  demote_entries();
  for (std::list<Entry>* entries : {&light_entries_, &ranked_entries_}) {
    for (; !entries->empty() && now - entries->front().arrival_time >= kMaxWait; entries->pop_front())
      entries->front().task(true);
  }
  if (is_empty()) return;
  std::list<Entry>& entries = light_entries_.empty() ? ranked_entries_ : light_entries_;
  const auto entry = light_entries_.empty() ? select_ranked_entry(now) : light_entries_.begin();
  const AcceptTask task = std::move(entry->task);
  entries.erase(entry);
  ++handshake_count_;
  task(false);
}

std::list<AcceptBacklog::Entry>::iterator AcceptBacklog::select_ranked_entry(Time now) {
  // A source's rank grows with the wall clock and wraps to 0, which is served first.
  constexpr uint64_t kPeriodMicros = kRotationPeriod / 1us;
  const auto rotation =
      static_cast<uint32_t>((runtime_.get_wall_micros() % kPeriodMicros << 32) / kPeriodMicros);
  auto best = std::prev(ranked_entries_.end());
  auto entry = best;
  for (int count = 0; count < kMaxComparedCount && entry != ranked_entries_.begin(); ++count) {
    if (now - (--entry)->arrival_time > kMaxRecentWait) break;
    if (entry->source_hash + rotation <= best->source_hash + rotation) best = entry;
  }
  return best;
}

}  // namespace twinstore
