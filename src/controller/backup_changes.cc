#include "controller/backup_changes.h"

#include <algorithm>

#include "common/text.h"
#include "controller/admin_checks.h"

namespace twinstore {
namespace {

constexpr int kMaxBackupCount = 16;

}  // namespace

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::ReportBackupRequest& request) {
  if (auto valid = validate_name("name", request.name()); !valid) return tl::unexpected(valid.error());
  AdminChange change;
  auto& backups = *(*change.update.mutable_settings() = map.get_settings()).mutable_backups();
  const auto found = std::ranges::find(backups, request.name(), &v1::ContinuousBackup::name);
  const bool is_new = found == backups.end();
  if (is_new && backups.size() >= kMaxBackupCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has {} continuous backups, its limit",
                      kMaxBackupCount);
  }
  v1::ContinuousBackup& backup = is_new ? *backups.Add() : *found;
  backup.set_name(request.name());
  // It falls if the backup has lost objects.
  if (request.restorable_version() != 0) backup.set_restorable_version(request.restorable_version());
  backup.set_saved_version(request.saved_version());
  if (is_new) change.event_code = "BACKUP_ADDED";
  change.description = "Track continuous backup " + request.name();
  return change;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::ForgetBackupRequest& request) {
  AdminChange change{.event_code = "BACKUP_FORGOTTEN",
                     .description = "Forget continuous backup " + request.name()};
  auto& backups = *(*change.update.mutable_settings() = map.get_settings()).mutable_backups();
  const auto backup = std::ranges::find(backups, request.name(), &v1::ContinuousBackup::name);
  if (backup == backups.end())
    return make_error(ErrorCode::kNotFound, "there is no continuous backup named {}",
                      quote_text(request.name()));
  backups.erase(backup);
  return change;
}

Result<AdminChange> plan_change(const ClusterMap&, const ClusterView&,
                                const v1::AuditTransferRequest& request) {
  if (!v1::AuditTransferRequest::Kind_IsValid(request.kind()) ||
      request.kind() == v1::AuditTransferRequest::KIND_UNSPECIFIED)
    return make_error(ErrorCode::kInvalidArgument, "kind is required");
  const std::string kind =
      v1::AuditTransferRequest::Kind_Name(request.kind()).substr(std::string_view("KIND_").size());
  return AdminChange{.event_code = std::string(kTransferEventPrefix) + kind,
                     .description = "The client started on " + quote_text(request.subject())};
}

}  // namespace twinstore
