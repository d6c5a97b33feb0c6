#include "controller/restore_changes.h"

#include <algorithm>

#include "cluster/restore_batch.h"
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

std::string_view describe_mode(const v1::Restore& restore) {
  if (restore.refuses_existing()) return "adding missing records, and failing if an existing one differs";
  return restore.keeps_existing() ? "keeping existing records" : "replacing existing records";
}

}  // namespace

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::BeginRestoreRequest& request) {
  v1::Restore restore = request.restore();
  restore.clear_end_version();
  if (auto valid = validate_name("restore.id", restore.id()); !valid) return tl::unexpected(valid.error());
  wire::ClusterSettings settings = map.get_settings();
  if (v1::Restore* begun = find_own_restore(settings, restore.id())) {
    if (begun->lacks_outcomes() && !restore.lacks_outcomes()) {
      begun->clear_lacks_outcomes();
      begun->set_outcomes_version(restore.outcomes_version());
    }
    AdminChange change{
        .event_code = "RESTORE_CONTINUED",
        .description = fmt::format("Continue the restore of {} with its {}", describe_keys(*begun),
                                   begun->lacks_outcomes() ? "outcomes" : "records")};
    *change.update.mutable_settings() = std::move(settings);
    return change;
  }
  // The command begins a restore of another cluster's backup with lacks_outcomes, so this call continues one.
  if (is_generated_restore_id(restore.id()) && !restore.lacks_outcomes() &&
      imports_outcomes(restore, get_cluster_identity(settings)))
    return make_dropped_restore_error();
  AdminChange change{.event_code = "RESTORE_STARTED",
                     .description = fmt::format("Restore {} to version {} of {}, {}", describe_keys(restore),
                                                restore.source_version(),
                                                restore.source_cluster_id().empty()
                                                    ? "another keyspace"
                                                    : "cluster " + quote_text(restore.source_cluster_id()),
                                                describe_mode(restore))};
  return record_restore(*change.update.mutable_settings() = std::move(settings), std::move(restore)).map([&] {
    return change;
  });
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
  if (std::max(request.written_keys().hashes_size(), request.kept_keys().hashes_size()) > kMaxKeyHashCount) {
    return make_error(ErrorCode::kInvalidArgument, "writtenKeys or keptKeys has more than {} hashes",
                      kMaxKeyHashCount);
  }
  if (request.has_written_keys()) *restore->mutable_written_keys() = request.written_keys();
  if (request.has_kept_keys()) *restore->mutable_kept_keys() = request.kept_keys();
  restore->clear_lacks_outcomes();
  restore->set_end_version(std::max({request.end_version(), restore->begin_version(), uint64_t{1}}));
  change.description = fmt::format("Finish the restore of {}: {} records changed", describe_keys(*restore),
                                   request.changed_record_count());
  return change;
}

}  // namespace twinstore
