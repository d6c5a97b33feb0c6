#pragma once

// The node's side of wire::BackupService.

#include <functional>
#include <memory>

#include "common/result.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

namespace wire {
class TaskPoll;
class TaskStatus;
}  // namespace wire

// Runs on the event loop, and does not block.
using BackupTaskHandler = std::function<Result<std::shared_ptr<wire::TaskStatus>>(wire::TaskPoll&)>;

const google::protobuf::ServiceDescriptor& get_backup_service();

// The fields of `settings` that a backup keeps.
wire::ClusterSettings extract_configuration(const wire::ClusterSettings& settings);

// `request` is the TaskPoll of `method`. `handler` may be null.
Result<std::shared_ptr<google::protobuf::Message>> poll_backup_task(
    const BackupTaskHandler& handler, const google::protobuf::MethodDescriptor& method,
    google::protobuf::Message& request);

}  // namespace twinstore
