#pragma once

// The local channel between the command line and a running controller: a Unix socket in the data directory,
// which only the controller's user can enter. It works without a quorum and without nodes.

#include <filesystem>
#include <memory>

#include "common/result.h"
#include "net/event_loop.h"
#include "twinstore/wire/etcd.pb.h"

namespace twinstore {

using ControlHandler = std::function<wire::ControlReply(const wire::ControlRequest&)>;

// Serves one connection at a time, until it is destroyed.
class ControlServer {
 public:
  // The caller holds `data_directory` open as a MemberDirectory.
  static Result<std::unique_ptr<ControlServer>> start(EventLoop& loop,
                                                      const std::filesystem::path& data_directory,
                                                      ControlHandler handler);
  virtual ~ControlServer() = default;
};

// Blocks for at most a few seconds.
Result<wire::ControlReply> send_control_request(const std::filesystem::path& data_directory,
                                                wire::ControlRequest request);

}  // namespace twinstore
