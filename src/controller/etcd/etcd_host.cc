#include "controller/etcd/etcd_host.h"

#include "controller/etcd/etcd_credentials.h"
#include "controller/etcd/etcd_preflight.h"

namespace twinstore {
namespace {

class LocalProcess final : public EtcdProcess {
 public:
  explicit LocalProcess(std::unique_ptr<ChildProcess> process) : process_(std::move(process)) {}

  [[nodiscard]] pid_t get_pid() const override { return process_->get_pid(); }
  void send_signal(int signal_number) override { process_->send_signal(signal_number); }
  std::optional<int> poll_exit_code() override { return process_->poll_exit_code(); }

 private:
  std::unique_ptr<ChildProcess> process_;
};

class LocalHost final : public EtcdHost {
 public:
  LocalHost(const ProcessConfig& config, EtcdPeerProxy* proxy) : config_(config), proxy_(proxy) {}

  Result<std::unique_ptr<EtcdProcess>> start_process(const std::filesystem::path& directory,
                                                     EtcdLaunch launch) override {
    launch.proxy_port = proxy_ != nullptr ? proxy_->get_port() : 0;
    auto process = ChildProcess::start(make_etcd_command(config_, directory, launch));
    if (!process) return tl::unexpected(process.error());
    return std::make_unique<LocalProcess>(*std::move(process));
  }

  EtcdWalSummary read_wal(const std::filesystem::path& directory) override {
    return read_etcd_wal(directory);
  }

  Result<> raise_term(const std::filesystem::path& directory, uint64_t term, uint64_t vote) override {
    return raise_etcd_term(directory, term, vote);
  }

  Result<> check_environment() override { return check_etcd_environment(config_); }
  bool has_free_bytes(uintmax_t byte_count) override {
    return check_free_space(config_, byte_count).has_value();
  }
  Result<> install_credentials() override { return install_etcd_credentials(config_); }
  void rotate_log() override { rotate_etcd_log(get_etcd_log_path(config_)); }

  void set_peers(const std::vector<ControllerSpec>& controllers) override {
    if (proxy_ != nullptr) proxy_->set_targets(controllers);
  }

 private:
  const ProcessConfig& config_;
  EtcdPeerProxy* proxy_;
};

}  // namespace

std::unique_ptr<EtcdHost> make_local_etcd_host(const ProcessConfig& config, EtcdPeerProxy* proxy) {
  return std::make_unique<LocalHost>(config, proxy);
}

}  // namespace twinstore
