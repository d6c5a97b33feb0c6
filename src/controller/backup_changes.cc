#include "controller/backup_changes.h"

#include <algorithm>

#include "common/text.h"
#include "controller/admin_checks.h"

namespace twinstore {
namespace {

constexpr int kMaxBackupCount = 16;
constexpr size_t kNameSuffixBytes = 8;

// The name of the row that `request` adds or updates. A report never updates another repository's row.
std::string select_backup_name(const google::protobuf::RepeatedPtrField<v1::ContinuousBackup>& backups,
                               const v1::ReportBackupRequest& request) {
  const std::string& id = request.repository_id();
  std::string suffixed_name =
      fmt::format("{}-{}", request.name().substr(0, kMaxNameBytes - kNameSuffixBytes - 1),
                  id.substr(0, kNameSuffixBytes));
  const bool needs_suffix = std::ranges::any_of(backups, [&](const v1::ContinuousBackup& backup) {
    return backup.name() == (backup.repository_id() == id ? suffixed_name : request.name());
  });
  return needs_suffix ? suffixed_name : request.name();
}

}  // namespace

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::ReportBackupRequest& request) {
  if (auto valid = validate_name("name", request.name()); !valid) return tl::unexpected(valid.error());
  if (request.repository_id().empty())
    return make_error(ErrorCode::kInvalidArgument,
                      "repositoryId is required; upgrade `twinstore backup follow`");
  if (auto valid = validate_name("repositoryId", request.repository_id()); !valid)
    return tl::unexpected(valid.error());
  AdminChange change;
  auto& backups = *(*change.update.mutable_settings() = map.get_settings()).mutable_backups();
  const std::string name = select_backup_name(backups, request);
  const auto found = std::ranges::find(backups, name, &v1::ContinuousBackup::name);
  const bool is_new = found == backups.end();
  if (is_new && backups.size() >= kMaxBackupCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has {} continuous backups, its limit",
                      kMaxBackupCount);
  }
  v1::ContinuousBackup& backup = is_new ? *backups.Add() : *found;
  backup.set_name(name);
  backup.set_repository_id(request.repository_id());
  backup.set_restorable_version(request.restorable_version());
  backup.set_damaged_object_count(request.damaged_object_count());
  backup.set_is_newest_base_damaged(request.is_newest_base_damaged());
  if (is_new || !request.is_stalled()) backup.set_saved_version(request.saved_version());
  if (is_new) change.event_code = "BACKUP_ADDED";
  change.description = "Track continuous backup " + name;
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
