#include "backup/range_merger.h"

#include "backup/cluster_configuration.h"
#include "backup/stored_record_reader.h"
#include "common/keys.h"

namespace twinstore {
namespace {

// The owner of the part's first volume, whose site then receives the records without the link.
const v1::GetRoutesResponse::Node& find_part_owner(const v1::GetRoutesResponse& routes,
                                                   const wire::RestoreTask& task) {
  const auto keyspace = std::ranges::find(routes.keyspaces(), get_keyspace_name(task.restore().prefix()),
                                          &v1::GetRoutesResponse::Keyspace::name);
  const int owner = keyspace == routes.keyspaces().end() || keyspace->owners().empty()
                        ? -1
                        : keyspace->owners(static_cast<int>(task.part().index()) % keyspace->owners_size());
  return owner < 0 ? v1::GetRoutesResponse::Node::default_instance() : routes.nodes(owner);
}

}  // namespace

VolumeCounts get_initial_volume_counts(const v1::ListRestoresResponse& listing) {
  VolumeCounts counts;
  for (const v1::ListRestoresResponse::Keyspace& keyspace : listing.keyspaces())
    counts[keyspace.name()] =
        keyspace.initial_volume_count() != 0 ? keyspace.initial_volume_count() : keyspace.volume_count();
  return counts;
}

uint64_t count_record_changes(const RestoreCounts& comparison, ExistingRecords existing) {
  return comparison.missing_count() +
         (existing == ExistingRecords::kKeep ? 0 : comparison.different_count() + comparison.extra_count());
}

Result<> RangeMerger::check_keyspace(std::string_view name) const {
  if (restore_options_.added_keyspaces.contains(name) || volume_counts_.contains(std::string(name)))
    return {};
  const auto count = source_.volume_counts.find(name);
  const bool is_in_configuration = source_.repository != nullptr &&
                                   list_saved_keyspaces(*source_.repository).contains(name) &&
                                   !source_.description.source_cluster_id().empty();
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the cluster has no keyspace {0}; create it with `twinstore keyspace add {0} --volumes {1}`{2}", name,
      count == source_.volume_counts.end() || count->second == 0 ? "N" : std::to_string(count->second),
      is_in_configuration ? ", or add --with-configuration" : "");
}

Result<RestoreCounts> RangeMerger::merge_range(const v1::Restore& restore, const RestoreCounts& comparison,
                                               const DifferenceObserver& observe_difference) {
  wire::RestoreTask task;
  *task.mutable_restore() = restore;
  return merge_keyspaces(std::move(task), comparison, observe_difference);
}

Result<RestoreCounts> RangeMerger::free_space(const v1::Restore& restore, const RestoreCounts& comparison) {
  wire::RestoreTask task;
  *task.mutable_restore() = restore;
  task.set_frees_space(true);
  return merge_keyspaces(std::move(task), comparison, nullptr);
}

Result<RestoreCounts> RangeMerger::merge_keyspaces(wire::RestoreTask task, const RestoreCounts& comparison,
                                                   const DifferenceObserver& observe_difference) {
  task.mutable_restore()->clear_source_restores();
  if (const std::string_view name = get_keyspace_name(task.restore().prefix()); !name.empty()) {
    if (Result<> checked = check_keyspace(name); !checked) return tl::unexpected(checked.error());
  }
  if (source_.repository == nullptr) return merge_undivided(task, observe_difference);

  std::vector<std::string> keyspaces;
  for (const auto& [name, count] : source_.volume_counts) {
    if (!volume_counts_.contains(name)) keyspaces.push_back(name);
  }
  for (const auto& [name, count] : volume_counts_) keyspaces.push_back(name);
  // A missing keyspace may fail the pass, so those come first. The others are in key order: "a-b/" < "a/".
  std::ranges::sort(keyspaces, {}, [&](const std::string& name) {
    return std::pair(volume_counts_.contains(name), name + '/');
  });
  const v1::Restore whole = task.restore();
  RestoreCounts counts;
  for (const std::string& keyspace : keyspaces) {
    if (!KeyRange::from_bounds(whole).overlaps_keyspace(keyspace)) continue;
    const auto volume_count = volume_counts_.find(keyspace);
    *task.mutable_restore() = narrow_to_keyspace(whole, keyspace);
    task.set_is_target_empty(volume_count == volume_counts_.end());
    task.set_target_volume_count(task.is_target_empty() ? 0 : volume_count->second);
    const bool is_divided = source_.parts.contains(keyspace) && !observe_difference &&
                            !find_key_tag(task.restore().prefix()) && check_keyspace(keyspace) &&
                            std::ranges::count(comparison.undivided_keyspaces(), keyspace) == 0;
    const Result<RestoreCounts> merged =
        is_divided ? merge_keyspace(task, keyspace) : merge_undivided(task, observe_difference);
    if (!merged) return merged;
    add_restore_counts(counts, *merged);
  }
  return counts;
}

Result<RestoreCounts> RangeMerger::merge_undivided(const wire::RestoreTask& task,
                                                   const DifferenceObserver& observe_difference) {
  uint64_t reported_count = 0;
  RestoreTaskContext context = pool_.make_context(reported_count);
  context.read_range = source_.read_range;
  context.check_keyspace = std::bind_front(&RangeMerger::check_keyspace, this);
  context.observe_difference = observe_difference;
  return run_restore_task(task, context);
}

Result<RestoreCounts> RangeMerger::merge_keyspace(wire::RestoreTask task, const std::string& keyspace) {
  const Result<v1::GetRoutesResponse> routes = client_.get_routes(options_);
  if (!routes) return tl::unexpected(routes.error());
  const bool is_missing = task.is_target_empty();
  if (!is_missing) {
    StoredRecordReader reader(client_, options_, make_range_scan(task.restore()));
    const Result<const v1::Record*> first = reader.peek_record();
    if (!first) return tl::unexpected(first.error());
    task.set_is_target_empty(*first == nullptr);
  }
  const std::vector<wire::RestorePart>& parts = source_.parts.at(keyspace);
  Result<RestoreCounts> counts = pool_.run_jobs(parts.size(), [&](size_t index) {
    RestoreTaskPool::Job job{.task = task, .change_group = static_cast<uint8_t>(index)};
    *job.task.mutable_part() = parts[index];
    job.preferred_node = find_part_owner(*routes, job.task);
    return job;
  });
  if (!counts || counts->part_error().empty()) return counts;
  observer_.report_notice(fmt::format("reading keyspace {} in one pass, because a part of it failed: {}",
                                      keyspace, counts->part_error()));
  task.set_is_target_empty(is_missing);
  counts = merge_undivided(task, nullptr);
  if (counts) counts->add_undivided_keyspaces(keyspace);
  return counts;
}

}  // namespace twinstore
