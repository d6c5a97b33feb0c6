#include "node/backup_service.h"

#include "cluster/timestamp_samples.h"
#include "twinstore/wire/backup_task.pb.h"

namespace twinstore {

const google::protobuf::ServiceDescriptor& get_backup_service() {
  return *wire::TaskPoll::descriptor()->file()->FindServiceByName("BackupService");
}

wire::ClusterSettings extract_configuration(const wire::ClusterSettings& settings) {
  wire::ClusterSettings configuration;
  *configuration.mutable_site_names() = settings.site_names();
  configuration.set_copies_per_site(settings.copies_per_site());
  configuration.set_preferred_site(settings.preferred_site());
  *configuration.mutable_values() = settings.values();
  *configuration.mutable_keyspaces() = settings.keyspaces();
  *configuration.mutable_tokens() = settings.tokens();
  configuration.set_expiry_timestamp(get_expiry_timestamp(settings));
  return configuration;
}

Result<std::shared_ptr<google::protobuf::Message>> poll_backup_task(
    const BackupTaskHandler& handler, const google::protobuf::MethodDescriptor& method,
    google::protobuf::Message& request) {
  auto& poll = static_cast<wire::TaskPoll&>(request);
  // Its status discloses keys of the backup, which may be of another cluster.
  if (poll.task().has_restore() && method.name() != "PollRestoreTask")
    return make_error(ErrorCode::kPermissionDenied, "{} cannot start a task of a restore", method.name());
  if (!handler) return make_error(ErrorCode::kFailedPrecondition, "the node has no --backup-location");
  return handler(poll);
}

}  // namespace twinstore
