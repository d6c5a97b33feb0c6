#include "controller/restore_log.h"

#include <algorithm>

#include "cluster/timestamp_samples.h"

namespace twinstore {
namespace {

// Of all restores in the map. One by prefix takes about 150 bytes.
constexpr size_t kMaxHistoryBytes = size_t{128} << 10;
// Above this size, restores that are older than the retention of outcomes are summarized.
constexpr size_t kTargetHistoryBytes = size_t{16} << 10;

using RestoreEntries = std::vector<RestoreEntry>;

size_t count_bytes(const RestoreEntries& entries) {
  size_t bytes = 0;
  for (const RestoreEntry& entry : entries) bytes += entry.restore.ByteSizeLong();
  return bytes;
}

// An unfinished restore ends with a later one that covers its keys. UINT64_MAX if there is none.
Timestamp find_end_version(const RestoreEntries& entries, RestoreEntries::const_iterator entry) {
  const auto last = std::find_if(entry, entries.end(),
                                 [&](const RestoreEntry& later) { return later.ends_restore(*entry); });
  return last == entries.end() ? UINT64_MAX : last->restore.end_version();
}

// Whether `entry` is all that frees some keys of an earlier restore that has not ended.
bool overlaps_unfinished_restore(const RestoreEntries& entries, RestoreEntries::const_iterator entry) {
  for (auto earlier = entries.begin(); earlier != entry; ++earlier) {
    if (earlier->restore.updates_outcomes() && earlier->restore.end_version() == 0 &&
        !earlier->range.intersect(entry->range).is_empty())
      return true;
  }
  return false;
}

// Whether `entry` tells a rerun of an interrupted job to leave a keyspace to its clients.
bool is_needed_by_rerun(const RestoreEntries& entries, RestoreEntries::const_iterator entry) {
  const v1::Restore& restore = entry->restore;
  if (restore.job_id().empty()) return false;
  bool is_interrupted = false;
  for (auto other = entries.begin(); other != entries.end(); ++other) {
    if (other->restore.job_id() != restore.job_id()) continue;
    if (other > entry && other->restore.prefix() == restore.prefix()) return false;
    is_interrupted = is_interrupted ||
                     (other->restore.end_version() == 0 && find_end_version(entries, other) == UINT64_MAX);
  }
  return is_interrupted;
}

void extend_summary(RestoreEntries& entries, const RestoreEntry& entry, Timestamp end_version) {
  auto summary =
      std::ranges::find_if(entries, [](const RestoreEntry& other) { return other.restore.is_summary(); });
  if (summary == entries.end()) {
    summary = entries.insert(entries.begin(), {.range = entry.range});
    summary->restore.set_is_summary(true);
    summary->restore.set_begin_version(UINT64_MAX);
  }
  KeyRange& range = summary->range;
  range = {std::min(range.start, entry.range.start), std::max(range.end, entry.range.end)};
  v1::Restore& restore = summary->restore;
  restore.set_start_key(range.start);
  // The end of a prefix's range is not valid UTF-8.
  restore.set_end_key(range.end.ends_with('\xff') ? "" : range.end);
  restore.set_begin_version(std::min(restore.begin_version(), entry.restore.begin_version()));
  restore.set_end_version(std::max(restore.end_version(), end_version));
}

// Summarizes the oldest restores that ended before `version`, until the size is at most `max_bytes`.
void summarize_entries(RestoreEntries& entries, size_t max_bytes, Timestamp version) {
  while (count_bytes(entries) > max_bytes) {
    auto entry = entries.cbegin();
    while (entry != entries.cend() &&
           (entry->restore.is_summary() || find_end_version(entries, entry) >= version ||
            overlaps_unfinished_restore(entries, entry) || is_needed_by_rerun(entries, entry)))
      ++entry;
    if (entry == entries.cend()) return;
    const Timestamp end_version = find_end_version(entries, entry);
    const RestoreEntry summarized = *entry;
    entries.erase(entry);
    extend_summary(entries, summarized, end_version);
  }
}

}  // namespace

Result<> record_restore(wire::ClusterSettings& settings, const v1::Restore& restore) {
  RestoreEntries entries = decode_restores(settings.restores(), get_cluster_identity(settings));
  const KeyRange range = KeyRange::from_bounds(restore);
  // A range without volumes has no begin_version.
  const auto is_later = [&](const RestoreEntry& other) {
    return !other.range.intersect(range).is_empty() && restore.begin_version() != 0 &&
           other.restore.begin_version() > restore.begin_version();
  };
  if (std::ranges::any_of(entries, is_later))
    return make_error(ErrorCode::kFailedPrecondition, "a later restore of these keys has begun");
  entries.push_back({.restore = restore, .range = range});
  for (RestoreEntry& entry : entries) {
    entry.restore.clear_source_restores();
    entry.restore.DiscardUnknownFields();
  }
  summarize_entries(entries, kTargetHistoryBytes, get_expiry_timestamp(settings));
  summarize_entries(entries, kMaxHistoryBytes, UINT64_MAX);
  if (count_bytes(entries) > kMaxHistoryBytes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the descriptions of the unfinished restores exceed the limit of {} bytes; run those "
                      "restores again, or one that covers their keys",
                      kMaxHistoryBytes);
  }
  settings.clear_restores();
  for (RestoreEntry& entry : entries) *settings.add_restores() = std::move(entry.restore);
  return {};
}

}  // namespace twinstore
