#include "backup/record_writer.h"

#include <thread>

namespace twinstore {
namespace {

constexpr Duration kFreeSpacePollInterval = 2s;
// The cluster keeps a snapshot this long after its latest page.
constexpr Duration kSnapshotLifetime = 60s;

// The site that owns all volumes of the session's keyspaces, or else empty.
std::string find_owner_site(const v1::GetRoutesResponse& routes, const RestoreSession& session) {
  std::set<std::string> sites;
  for (const v1::GetRoutesResponse::Keyspace& keyspace : routes.keyspaces()) {
    if (!KeyRange::from_bounds(session.get_restore()).overlaps_keyspace(keyspace.name())) continue;
    for (const int owner : keyspace.owners()) {
      if (owner >= 0) sites.insert(routes.nodes(owner).site());
    }
  }
  return sites.size() == 1 ? *sites.begin() : "";
}

}  // namespace

Result<RestoreCounts> RecordWriter::write_records(size_t index) {
  std::future<Result<RestoreCounts>> started;
  if (index == background_index_) started = std::move(background_merge_);
  if (!background_merge_.valid()) start_background_merge(index);
  Result<RestoreCounts> counts = retry_on_full_disk(
      index,
      started.valid() ? started.get() : merger_.merge_range(sessions_[index].get_restore(), comparison_));
  if (counts) add_restore_counts(*counts, deletions_[index]);
  return counts;
}

void RecordWriter::start_background_merge(size_t index) {
  const std::string busy_site = find_owner_site(routes_, sessions_[index]);
  for (size_t later = index + 1; later < sessions_.size() && !busy_site.empty(); ++later) {
    if (const std::string site = find_owner_site(routes_, sessions_[later]);
        site.empty() || site == busy_site)
      continue;
    background_index_ = later;
    background_merge_ = std::async(std::launch::async, [this, restore = sessions_[later].get_restore()] {
      return merger_.merge_range(restore, comparison_);
    });
    return;
  }
}

// Only the sessions can delete their keys, so all unfinished ones first delete what they replace.
Result<RestoreCounts> RecordWriter::retry_on_full_disk(size_t index, Result<RestoreCounts> counts) {
  const v1::Restore& restore = sessions_[index].get_restore();
  // A merge itself retries a busy refusal.
  const auto is_disk_full = [&] { return !counts && counts.error().code == ErrorCode::kResourceExhausted; };
  if (!is_disk_full()) return counts;
  if (restore.keeps_existing() || restore.refuses_existing()) {
    counts.error().message +=
        ". With --existing replace, the restore deletes the records that the backup lacks";
    return counts;
  }
  observer_.report_notice(counts.error().message + "; first deleting the records that the restore replaces");
  // It would count the same deletions.
  if (background_merge_.valid()) background_merge_.wait();
  for (size_t later = index; later < sessions_.size(); ++later) {
    Result<RestoreCounts> deleted = merger_.free_space(sessions_[later].get_restore(), comparison_);
    if (!deleted) return deleted;
    // The later merge counts the other records.
    deleted->clear_missing_count();
    deleted->clear_equal_count();
    deleted->clear_different_count();
    add_restore_counts(deletions_[later], *deleted);
  }
  // The disks free the space in the background, once every earlier snapshot is released or has expired.
  for (const auto deadline = std::chrono::steady_clock::now() + kSnapshotLifetime + options_.timeout;
       is_disk_full() && std::chrono::steady_clock::now() < deadline;) {
    observer_.report_progress("waiting: " + counts.error().message);
    std::this_thread::sleep_for(kFreeSpacePollInterval);
    counts = merger_.merge_range(restore, comparison_);
  }
  return counts;
}

}  // namespace twinstore
