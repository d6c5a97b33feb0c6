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

bool has_several_runs(const RestoreList& restores, const std::string& job_id) {
  std::vector<KeyRange> earlier_ranges;
  for (const v1::Restore& restore : restores) {
    if (restore.job_id() != job_id) continue;
    KeyRange keys = make_text_range(KeyRange::from_bounds(restore));
    if (subtract_range(earlier_ranges, keys)) return true;
    earlier_ranges.push_back(std::move(keys));
  }
  return false;
}

std::vector<v1::Restore> find_omitted_ranges(const RestoreList& restores, const v1::Restore& run) {
  const RestoreJob job = find_restore_job(restores, run.job_id());
  if (job.state == RestoreJobState::kNew) return {};
  std::vector<KeyRange> omitted{make_text_range(KeyRange::from_bounds(run))};
  const auto subtract_keys = [&](const v1::Restore& range) {
    subtract_range(omitted, make_text_range(KeyRange::from_bounds(range)));
  };
  std::ranges::for_each(job.remaining_ranges, subtract_keys);
  for (auto restore = std::ranges::find(restores, run.job_id(), &v1::Restore::job_id);
       restore != restores.end(); ++restore) {
    // A restore into another keyspace has no source_cluster_id.
    const bool has_same_records = !run.source_cluster_id().empty() && !restore->keeps_existing() &&
                                  restore->source_cluster_id() == run.source_cluster_id() &&
                                  restore->source_version() == job.source_version;
    if (restore->end_version() != 0 && (restore->job_id() == run.job_id() || has_same_records))
      subtract_keys(*restore);
  }
  std::vector<v1::Restore> ranges;
  ranges.reserve(omitted.size());
  for (const KeyRange& keys : omitted) ranges.push_back(describe_keys(run, keys));
  return ranges;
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
        "another run of job {} has finished some of these keys, and clients may have written them; "
        "restoring them again needs a new --job-name, which the command of release 0.3.0 lacks",
        run.job_id());
  }
  if (run.source_version() == job.source_version) return {};
  return make_error(ErrorCode::kAlreadyExists, "another run of job {} has selected version {}, not {}",
                    run.job_id(), job.source_version, run.source_version());
}

}  // namespace twinstore
