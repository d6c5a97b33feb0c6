#include "net/accept_backlog.h"

#include <cmath>

namespace twinstore {
namespace {

constexpr Duration kCountHalfLife = 2s;
// A source whose counts have decayed below this is removed.
constexpr double kMinEventCount = 0.25;
// A source that closes more connections than this fraction of its handshakes is reconnecting.
constexpr double kMaxCloseFraction = 0.5;
// Of an equal share. Light sources together leave the rest to the ranked ones.
constexpr double kLightShare = 0.5;

}  // namespace

void AcceptBacklog::push_task(uint32_t source_hash, Task task, std::function<bool()> is_abandoned) {
  const Time now = runtime_.now();
  decay_counts(now);
  ++sources_[source_hash].arrival_count;
  Entry entry{now, source_hash, std::move(task), std::move(is_abandoned)};
  if (!is_light(source_hash)) return add_ranked_entry(++entry_count_, std::move(entry));
  light_entries_.emplace(++entry_count_, std::move(entry));
}

bool AcceptBacklog::is_light(uint32_t source_hash) const {
  const auto entry = sources_.find(source_hash);
  if (entry == sources_.end()) return true;
  const SourceCounts& source = entry->second;
  return source.close_count <= kMaxCloseFraction * source.handshake_count ||
         source.arrival_count * static_cast<double>(sources_.size()) <= kLightShare * handshake_count_;
}

void AcceptBacklog::add_ranked_entry(uint64_t number, Entry entry) {
  recent_entries_.emplace(entry.source_hash, number);
  ranked_entries_.emplace(number, std::move(entry));
}

AcceptBacklog::Entry AcceptBacklog::take_entry(Entries& entries, Entries::iterator position) {
  recent_entries_.erase({position->second.source_hash, position->first});
  return std::move(entries.extract(position).mapped());
}

void AcceptBacklog::drop_abandoned_tasks() {
  for (Entries* entries : {&light_entries_, &ranked_entries_}) {
    for (auto next = entries->begin(); next != entries->end();) {
      if (const auto entry = next++; entry->second.is_abandoned())
        record_abandonment(take_entry(*entries, entry).source_hash);
    }
  }
}

void AcceptBacklog::drop_ranked_task() {
  if (ranked_entries_.empty()) return;
  const auto source = sources_.find(ranked_entries_.begin()->second.source_hash);
  if (source != sources_.end() && source->second.abandoned_count >= kMinEventCount)
    record_abandonment(take_entry(ranked_entries_, ranked_entries_.begin()).source_hash);
}

void AcceptBacklog::record_abandonment(uint32_t source_hash) {
  record_close(source_hash);
  ++sources_[source_hash].abandoned_count;
}

void AcceptBacklog::record_close(uint32_t source_hash) {
  decay_counts(runtime_.now());
  ++sources_[source_hash].close_count;
}

void AcceptBacklog::decay_counts(Time now) {
  if (now - decay_time_ < kCountHalfLife) return;
  const double factor = std::exp2(-1.0 * (now - std::exchange(decay_time_, now)) / kCountHalfLife);
  handshake_count_ *= factor;
  for (auto& [source_hash, source] : sources_)
    source = {factor * source.arrival_count, factor * source.handshake_count, factor * source.close_count,
              factor * source.abandoned_count};
  absl::erase_if(sources_, [](const auto& entry) {
    return entry.second.arrival_count + entry.second.close_count < kMinEventCount;
  });
}

void AcceptBacklog::run_next_task() {
  const Time now = runtime_.now();
  // A storm's first connections arrive before any has closed.
  while (!light_entries_.empty() && !is_light(light_entries_.begin()->second.source_hash)) {
    const uint64_t number = light_entries_.begin()->first;
    add_ranked_entry(number, take_entry(light_entries_, light_entries_.begin()));
  }
  if (is_empty()) return;
  ++handshake_count_;
  const Entry entry = has_light_task() ? take_entry(light_entries_, light_entries_.begin())
                                       : take_entry(ranked_entries_, select_ranked_entry(now));
  ++sources_[entry.source_hash].handshake_count;
  entry.is_abandoned() ? record_abandonment(entry.source_hash) : entry.task();
}

AcceptBacklog::Entries::iterator AcceptBacklog::select_ranked_entry(Time now) {
  // A source's rank is its hash plus a term that grows with the wall clock. It wraps to 0, which is first.
  constexpr uint64_t kPeriodMicros = kRotationPeriod / 1us;
  const auto rotation =
      static_cast<uint32_t>((runtime_.get_wall_micros() % kPeriodMicros << 32) / kPeriodMicros);
  while (!recent_entries_.empty()) {
    auto first = recent_entries_.lower_bound({-rotation, 0});
    if (first == recent_entries_.end()) first = recent_entries_.begin();
    const auto entry = ranked_entries_.find(first->second);
    if (now - entry->second.arrival_time <= kMaxRecentWait) return entry;
    recent_entries_.erase(first);
  }
  return std::prev(ranked_entries_.end());
}

}  // namespace twinstore
