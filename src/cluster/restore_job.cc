#include "cluster/restore_job.h"

namespace twinstore {
namespace {

// `keys` are within those of `restore`, and their bounds are valid UTF-8.
v1::Restore describe_keys(const v1::Restore& restore, const KeyRange& keys) {
  const KeyRange prefix_keys = make_text_range(KeyRange::from_prefix(restore.prefix()));
  v1::Restore range;
  range.set_prefix(restore.prefix());
  if (keys.start != prefix_keys.start) range.set_start_key(keys.start);
  if (keys.end != prefix_keys.end) range.set_end_key(keys.end);
  return range;
}

}  // namespace

RestoreJob find_restore_job(const RestoreList& restores, const std::string& job_id) {
  RestoreJob job;
  if (job_id.empty()) return job;
  const bool is_blocking =
      std::ranges::count(list_blocking_restores(restores), job_id, &v1::Restore::job_id) > 0;
  const std::vector<RestoreEntry> entries = decode_restores(restores, {});
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const v1::Restore& restore = entry->restore;
    if (restore.job_id() != job_id) continue;
    job.state = is_blocking ? RestoreJobState::kUnfinished : RestoreJobState::kEnded;
    job.source_version = restore.source_version();
    job.has_kept_records |= restore.keeps_existing() && restore.end_version() != 0;
    if (!is_blocking) continue;
    for (const KeyRange& keys : find_remainder({entry, entries.end()}).ranges)
      job.remaining_ranges.push_back(describe_keys(restore, keys));
  }
  return job;
}

Result<> check_job_allows_run(const RestoreJob& job, const v1::Restore& run) {
  if (job.state == RestoreJobState::kNew) return {};
  const KeyRange keys = make_text_range(KeyRange::from_bounds(run));
  const auto contains_keys = [&](const v1::Restore& range) {
    return make_text_range(KeyRange::from_bounds(range)).intersect(keys) == keys;
  };
  if (std::ranges::none_of(job.remaining_ranges, contains_keys)) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "another run of job {} has finished some of these keys, and clients may have written them",
        run.job_id());
  }
  if (run.source_version() == job.source_version) return {};
  return make_error(ErrorCode::kAlreadyExists, "another run of job {} has selected version {}, not {}",
                    run.job_id(), job.source_version, run.source_version());
}

}  // namespace twinstore
