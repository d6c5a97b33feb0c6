#pragma once

#include <filesystem>
#include <string>

#include "common/child_process.h"
#include "common/process_config.h"
#include "common/runtime.h"

namespace twinstore {

// etcd waits between this and twice this for the votes of an election.
inline constexpr Duration kEtcdElectionTimeout = 500ms;

// How etcd starts. A member that has data ignores all but `is_forced` and `proxy_port`.
struct EtcdLaunch {
  // As made by format_cluster_entry(), separated by commas.
  std::string initial_cluster;
  bool is_new_cluster = false;
  uint64_t generation = 1;
  // Removes every other member from the membership in the data.
  bool is_forced = false;
  // Of the EtcdPeerProxy, or 0.
  uint16_t proxy_port = 0;
};

// `config` describes a controller.
const ControllerSpec& get_controller_spec(const ProcessConfig& config);
std::filesystem::path get_data_directory(const ProcessConfig& config);
std::filesystem::path get_etcd_log_path(const ProcessConfig& config);
std::string get_etcd_listen_address(const ProcessConfig& config, const std::string& address);
std::string get_etcd_client_url(const ControllerSpec& controller);
std::string get_etcd_peer_url(const ControllerSpec& controller);
std::string format_cluster_entry(const std::string& name, const std::string& peer_url);

ChildProcessOptions make_etcd_command(const ProcessConfig& config,
                                      const std::filesystem::path& etcd_directory, const EtcdLaunch& launch);

// Keeps the log below a fixed size, with one older file beside it. etcd may be running.
void rotate_etcd_log(const std::filesystem::path& log_path);

}  // namespace twinstore
