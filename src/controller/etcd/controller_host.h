#pragma once

#include <filesystem>
#include <memory>

#include "controller/etcd/control_socket.h"
#include "controller/etcd/peer_proxy.h"
#include "controller/etcd/supervisor.h"
#include "net/process_host.h"

namespace twinstore {

// Fails if the file describes a node.
Result<ProcessConfig> load_controller_config(const std::filesystem::path& config_file);

// Everything in a controller process except the Controller. The members are in construction order.
struct ControllerHost {
  // The caller passes every peer message to `supervisor`.
  static Result<std::unique_ptr<ControllerHost>> start(const std::filesystem::path& config_file);

  ProcessConfig config;
  std::unique_ptr<ProcessHost> process;
  std::unique_ptr<HttpClient> http;
  std::unique_ptr<EtcdPeerProxy> proxy;
  std::unique_ptr<EtcdHost> etcd_host;
  std::unique_ptr<EtcdSupervisor> supervisor;
  std::unique_ptr<ControlServer> control_server;
};

}  // namespace twinstore
