#include "controller/restore_log.h"

#include <algorithm>

#include "cluster/restore_job.h"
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

// Whether `entry` is all that frees some keys of an earlier restore that has not ended.
bool overlaps_unfinished_restore(const RestoreEntries& entries, RestoreEntries::const_iterator entry) {
  if (entry->restore.end_version() == 0) return false;
  for (auto earlier = entries.begin(); earlier != entry; ++earlier) {
    if (earlier->restore.updates_outcomes() && earlier->restore.end_version() == 0 &&
        !earlier->range.intersect(entry->range).is_empty())
      return true;
  }
  return false;
}

void extend_summary(RestoreEntries& entries, const KeyRange& keys, Timestamp begin_version,
                    Timestamp end_version) {
  auto summary =
      std::ranges::find_if(entries, [](const RestoreEntry& other) { return other.restore.is_summary(); });
  if (summary == entries.end()) {
    summary = entries.insert(entries.begin(), {.range = keys});
    summary->restore.set_is_summary(true);
    summary->restore.set_begin_version(UINT64_MAX);
  }
  KeyRange& range = summary->range;
  range = {std::min(range.start, keys.start), std::max(range.end, keys.end)};
  v1::Restore& restore = summary->restore;
  restore.set_start_key(range.start);
  // The end of a prefix's range is not valid UTF-8.
  restore.set_end_key(range.end.ends_with('\xff') ? "" : range.end);
  restore.set_begin_version(std::min(restore.begin_version(), begin_version));
  restore.set_end_version(std::max(restore.end_version(), end_version));
}

// Summarizes the oldest restores that ended before `version`, until the size is at most `max_bytes`.
void summarize_entries(RestoreEntries& entries, size_t max_bytes, Timestamp version) {
  size_t bytes = count_bytes(entries);
  // It counts from the end, because the summary is inserted at the front.
  for (auto later_count = std::ssize(entries); later_count > 0 && bytes > max_bytes; --later_count) {
    const auto entry = entries.cend() - later_count;
    const Timestamp end_version = find_remainder({entry, entries.cend()}).end_version;
    if (entry->restore.is_summary() || end_version >= version || overlaps_unfinished_restore(entries, entry))
      continue;
    extend_summary(entries, KeyRange(entry->range), entry->restore.begin_version(), end_version);
    entries.erase(entries.cend() - later_count);
    bytes = count_bytes(entries);
  }
}

}  // namespace

Result<> record_restores(wire::ClusterSettings& settings, std::span<const v1::Restore> restores) {
  RestoreEntries entries = decode_restores(settings.restores(), get_cluster_identity(settings));
  const RestoreJob job = find_restore_job(settings.restores(), restores.front().job_id());
  for (const v1::Restore& restore : restores) {
    const KeyRange range = KeyRange::from_bounds(restore);
    // A range without volumes has no begin_version.
    const auto is_later = [&](const RestoreEntry& other) {
      return restore.begin_version() != 0 && other.restore.begin_version() > restore.begin_version() &&
             !other.range.intersect(range).is_empty();
    };
    if (const auto later = std::ranges::find_if(entries, is_later); later != entries.end()) {
      if (!restore.job_id().empty() && later->restore.job_id() == restore.job_id())
        return make_error(ErrorCode::kAlreadyExists, "a later run of job {} has begun", restore.job_id());
      return make_error(ErrorCode::kFailedPrecondition, "a later restore of these keys has begun");
    }
    if (Result<> allowed = check_job_allows_run(job, restore); !allowed) return allowed;
    entries.push_back({.restore = restore, .range = range});
  }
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
