#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "controller/etcd/etcd_command.h"
#include "controller/etcd/etcd_wal.h"
#include "controller/etcd/peer_proxy.h"

namespace twinstore {

// As ChildProcess. Destroying it kills the process.
class EtcdProcess {
 public:
  virtual ~EtcdProcess() = default;
  [[nodiscard]] virtual pid_t get_pid() const = 0;
  virtual void send_signal(int signal_number) = 0;
  virtual std::optional<int> poll_exit_code() = 0;
};

// All that a supervisor does to etcd apart from HTTP requests, so that it can run on a model of etcd in
// virtual time. `directory` is etcd's --data-dir. Methods may block.
class EtcdHost {
 public:
  virtual ~EtcdHost() = default;

  virtual Result<std::unique_ptr<EtcdProcess>> start_process(const std::filesystem::path& directory,
                                                             EtcdLaunch launch) = 0;
  // See etcd_wal.h.
  virtual EtcdWalSummary read_wal(const std::filesystem::path& directory) = 0;
  virtual Result<> raise_term(const std::filesystem::path& directory, uint64_t term, uint64_t vote) = 0;

  // See check_etcd_environment(), check_free_space(), install_etcd_credentials() and rotate_etcd_log().
  virtual Result<> check_environment() = 0;
  virtual bool has_free_bytes(uintmax_t byte_count) = 0;
  virtual Result<> install_credentials() = 0;
  virtual void rotate_log() = 0;
  // The members that etcd may dial.
  virtual void set_peers(const std::vector<ControllerSpec>& controllers) = 0;
};

// Runs `etcd` on this machine. The arguments outlive it. Without `proxy`, etcd resolves its peers' names
// itself.
std::unique_ptr<EtcdHost> make_local_etcd_host(const ProcessConfig& config, EtcdPeerProxy* proxy);

}  // namespace twinstore
