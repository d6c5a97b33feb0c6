#include "net/accept_backlog.h"

#include <algorithm>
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
// A source is unserved after this long without a handshake. No source is blocked once all the connections
// that arrived in this period were served in time.
constexpr Duration kServicePeriod = 1s;
// Two or three connections a second. Blocking a rarer source saves nothing, and would lock a health check or
// an administrator out for up to a rotation.
constexpr double kMinBlockedArrivalCount = 6;

}  // namespace

void AcceptBacklog::push_task(uint32_t source_hash, Task task) {
  const Time now = runtime_.now();
  decay_counts(now);
  if (light_entries_.size() + ranked_entries_.size() == kMaxTaskCount)
    drop_oldest_entry(ranked_entries_.empty() ? light_entries_ : ranked_entries_);
  ++sources_[source_hash].arrival_count;
  Entry entry{now, source_hash, std::move(task)};
  if (!is_light(source_hash)) return add_ranked_entry(++entry_count_, std::move(entry));
  light_entries_.emplace(++entry_count_, std::move(entry));
}

bool AcceptBacklog::is_light(uint32_t source_hash) const {
  const auto entry = sources_.find(source_hash);
  if (entry == sources_.end()) return true;
  const Source& source = entry->second;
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

void AcceptBacklog::drop_oldest_entry(Entries& entries) {
  record_close(take_entry(entries, entries.begin()).source_hash);
}

void AcceptBacklog::record_close(uint32_t source_hash) {
  decay_counts(runtime_.now());
  ++sources_[source_hash].close_count;
}

void AcceptBacklog::decay_counts(Time now) {
  if (now - decay_time_ < kCountHalfLife) return;
  const double factor = std::exp2(-1.0 * (now - std::exchange(decay_time_, now)) / kCountHalfLife);
  handshake_count_ *= factor;
  for (auto& [source_hash, source] : sources_) {
    if (source.is_blocked) continue;
    for (double* count : {&source.arrival_count, &source.handshake_count, &source.close_count})
      *count *= factor;
  }
  absl::erase_if(sources_, [](const auto& entry) {
    return entry.second.arrival_count + entry.second.close_count < kMinEventCount;
  });
}

void AcceptBacklog::run_next_task() {
  const Time now = runtime_.now();
  for (Entries* entries : {&light_entries_, &ranked_entries_}) {
    while (!entries->empty() && now - entries->begin()->second.arrival_time >= kMaxWait)
      drop_oldest_entry(*entries);
  }
  // A storm's first connections arrive before any has closed.
  while (!light_entries_.empty() && !is_light(light_entries_.begin()->second.source_hash)) {
    const uint64_t number = light_entries_.begin()->first;
    add_ranked_entry(number, take_entry(light_entries_, light_entries_.begin()));
  }
  if (is_empty()) return;
  ++handshake_count_;
  const Entry entry = has_light_task() ? take_entry(light_entries_, light_entries_.begin())
                                       : take_entry(ranked_entries_, select_ranked_entry(now));
  Source& source = sources_[entry.source_hash];
  ++source.handshake_count;
  source.handshake_time = now;
  entry.task();
}

bool AcceptBacklog::has_excess_arrivals(Time now) const {
  const auto newest_stale = std::ranges::find_if(
      ranked_entries_.rbegin(), ranked_entries_.rend(),
      [&](const auto& entry) { return now - entry.second.arrival_time > kMaxRecentWait; });
  return newest_stale != ranked_entries_.rend() && now - newest_stale->second.arrival_time < kServicePeriod;
}

std::vector<uint32_t> AcceptBacklog::update_blocked_sources() {
  const Time now = runtime_.now();
  const uint32_t rotation = get_rotation();
  // A dropped SYN is retransmitted, and would look recent although its client has retried. So the sources
  // that are about to rank first are unblocked while they still rank last.
  constexpr auto kMaxBlockedRank = static_cast<uint32_t>(UINT32_MAX * (1 - 1.0 * kMaxWait / kRotationPeriod));
  const bool has_excess = has_excess_arrivals(now);
  std::vector<uint32_t> hashes;
  for (auto& [hash, source] : sources_) {
    source.is_blocked = false;
    if (has_excess && source.handshake_time < now - kServicePeriod && hash + rotation <= kMaxBlockedRank &&
        source.arrival_count >= kMinBlockedArrivalCount && !is_light(hash))
      hashes.push_back(hash);
  }
  std::ranges::sort(hashes, std::greater(), [&](uint32_t hash) { return hash + rotation; });
  hashes.resize(hashes.size() - std::min(hashes.size(), kStandbySourceCount));
  for (const uint32_t hash : hashes) sources_[hash].is_blocked = true;
  return hashes;
}

uint32_t AcceptBacklog::get_rotation() const {
  constexpr uint64_t kPeriodMicros = kRotationPeriod / 1us;
  return static_cast<uint32_t>((runtime_.get_wall_micros() % kPeriodMicros << 32) / kPeriodMicros);
}

AcceptBacklog::Entries::iterator AcceptBacklog::select_ranked_entry(Time now) {
  const uint32_t rotation = get_rotation();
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
