#include "controller/restore_changes.h"

#include <algorithm>
#include <set>

#include "cluster/restore_job.h"
#include "common/text.h"
#include "controller/admin_checks.h"
#include "controller/restore_log.h"

namespace twinstore {
namespace {

v1::Restore* find_own_restore(wire::ClusterSettings& settings, const std::string& id) {
  for (v1::Restore& restore : *settings.mutable_restores()) {
    if (restore.id() == id && restore.cluster_id().empty() && !restore.is_summary()) return &restore;
  }
  return nullptr;
}

std::string describe_keys(const v1::Restore& restore) {
  std::string text = restore.prefix().empty() ? "all keys" : "prefix " + quote_text(restore.prefix());
  if (!restore.start_key().empty()) text += " from " + quote_text(restore.start_key());
  if (!restore.end_key().empty()) text += " before " + quote_text(restore.end_key());
  return text;
}

// Starts the day in which the nodes look for the old outcomes that `restore` stores.
void note_old_outcomes(const v1::Restore& restore, wire::ClusterSettings& settings) {
  if (restore.has_old_outcomes()) settings.clear_format5_sample_count();
}

std::string_view describe_mode(const v1::Restore& restore) {
  if (restore.refuses_existing()) return "adding missing records, and failing if an existing one differs";
  return restore.keeps_existing() ? "keeping existing records" : "replacing existing records";
}

}  // namespace

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::BeginRestoreRequest& request) {
  std::vector<v1::Restore> restores{request.restore()};
  restores.insert(restores.end(), request.further_restores().begin(), request.further_restores().end());
  std::set<std::string> ids;
  for (v1::Restore& restore : restores) {
    restore.clear_end_version();
    restore.clear_cluster_id();
    restore.clear_is_summary();
    restore.clear_is_job_closed();
    if (auto valid = validate_name("restore.id", restore.id()); !valid) return tl::unexpected(valid.error());
    if (!ids.insert(restore.id()).second)
      return make_error(ErrorCode::kInvalidArgument, "furtherRestores repeats the id {}", restore.id());
    if (!restore.updates_outcomes())
      return make_error(ErrorCode::kInvalidArgument,
                        "restore.updatesOutcomes is required; upgrade the `twinstore` command");
  }
  // Each listed restore can divide the remaining keys of a job once.
  if (const int limit = map.get_settings().keyspaces_size() + map.get_settings().restores_size();
      request.further_restores_size() > limit) {
    return make_error(ErrorCode::kInvalidArgument, "furtherRestores has {} elements; the limit is {}",
                      request.further_restores_size(), limit);
  }
  const v1::Restore& restore = restores.front();
  wire::ClusterSettings settings = map.get_settings();
  if (v1::Restore* begun = find_own_restore(settings, restore.id())) {
    begun->set_records_version(std::max(begun->records_version(), restore.records_version()));
    AdminChange change{.description = fmt::format("Continue the restore of {}", describe_keys(*begun))};
    *change.update.mutable_settings() = std::move(settings);
    return change;
  }
  if (restore.records_version() != 0) return make_dropped_restore_error();
  note_old_outcomes(restore, settings);
  if (Result<> recorded = record_restores(settings, restores); !recorded)
    return tl::unexpected(recorded.error());
  std::vector<std::string> key_texts;
  std::ranges::transform(restores, std::back_inserter(key_texts), describe_keys);
  AdminChange change{.event_code = "RESTORE_STARTED",
                     .description = fmt::format("Restore {} to version {} of {}, {}",
                                                fmt::join(key_texts, " and "), restore.source_version(),
                                                restore.source_cluster_id().empty()
                                                    ? "another keyspace"
                                                    : "cluster " + quote_text(restore.source_cluster_id()),
                                                describe_mode(restore))};
  *change.update.mutable_settings() = std::move(settings);
  return change;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::FinishRestoreRequest& request) {
  AdminChange change{.event_code = "RESTORE_FINISHED"};
  v1::Restore* restore =
      find_own_restore(*change.update.mutable_settings() = map.get_settings(), request.id());
  if (restore == nullptr) {
    return make_error(ErrorCode::kNotFound, "there is no restore with id {}; a later run has replaced it",
                      quote_text(request.id()));
  }
  if (request.closes_job()) {
    // The command may not know of a run that began at the same time, and has advised a rerun.
    restore->set_is_job_closed(restore->end_version() != 0 &&
                               !has_several_runs(map.get_settings().restores(), restore->job_id()));
    change.event_code.clear();
    change.description = "Close restore job " + restore->job_id();
    return change;
  }
  note_old_outcomes(*restore, *change.update.mutable_settings());
  restore->set_end_version(std::max({request.end_version(), restore->begin_version(), uint64_t{1}}));
  change.description = fmt::format("Finish the restore of {}: {} records changed", describe_keys(*restore),
                                   request.changed_record_count());
  return change;
}

}  // namespace twinstore
