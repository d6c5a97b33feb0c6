#include "controller/etcd/etcd_command.h"

#include "common/address.h"
#include "controller/etcd/etcd_credentials.h"
#include "controller/etcd/map_store.h"

namespace twinstore {
namespace {

constexpr uintmax_t kMaxLogBytes = uintmax_t{8} << 20;

}  // namespace

// etcd binds only IP addresses and "localhost". The configuration's addresses have been validated.
std::string get_etcd_listen_address(const ProcessConfig& config, const std::string& address) {
  const std::string listen_address = config.get_listen_address(address);
  const auto [host, port] = parse_address(listen_address).value();
  return host == "localhost" || is_ip_address(host) ? listen_address : fmt::format("0.0.0.0:{}", port);
}

const ControllerSpec& get_controller_spec(const ProcessConfig& config) {
  return *config.topology.find_controller(config.name);
}

std::filesystem::path get_data_directory(const ProcessConfig& config) {
  return config.directory / get_controller_spec(config).data_directory;
}

std::filesystem::path get_etcd_log_path(const ProcessConfig& config) { return config.directory / "etcd.log"; }

std::string get_etcd_client_url(const ControllerSpec& controller) {
  return "https://" + controller.etcd_client_address;
}

std::string get_etcd_peer_url(const ControllerSpec& controller) {
  return "https://" + controller.etcd_peer_address;
}

std::string format_cluster_entry(const std::string& name, const std::string& peer_url) {
  return name + "=" + peer_url;
}

ChildProcessOptions make_etcd_command(const ProcessConfig& config,
                                      const std::filesystem::path& etcd_directory, const EtcdLaunch& launch) {
  const ControllerSpec& self = get_controller_spec(config);
  // A forced member would tell each member that dials it that it has been removed.
  const std::string peer_listen_address =
      launch.is_forced ? "127.0.0.1:0" : get_etcd_listen_address(config, self.etcd_peer_listen_address);
  std::vector<std::string> arguments = {
      "etcd",
      "--name=" + self.name,
      "--data-dir=" + etcd_directory.string(),
      "--listen-client-urls=https://" + get_etcd_listen_address(config, self.etcd_client_address),
      "--advertise-client-urls=" + get_etcd_client_url(self),
      "--listen-peer-urls=https://" + peer_listen_address,
      "--initial-advertise-peer-urls=" + get_etcd_peer_url(self),
      "--initial-cluster=" + launch.initial_cluster,
      fmt::format("--initial-cluster-state={}", launch.is_new_cluster ? "new" : "existing"),
      fmt::format("--initial-cluster-token={}-{}", config.cluster_id, launch.generation),
      fmt::format("--force-new-cluster={}", launch.is_forced),
      // journal/decisions/etcd-timing.md has the measurements behind these three.
      "--pre-vote",
      "--heartbeat-interval=50",
      fmt::format("--election-timeout={}", kEtcdElectionTimeout / 1ms),
      // etcd's own check refuses a learner while any voter is down. MembershipManager protects the quorum.
      "--strict-reconfig-check=false",
      fmt::format("--max-request-bytes={}", kMaxEtcdRequestBytes),
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=10m",
      "--snapshot-count=1000",
      "--max-snapshots=2",
      "--max-wals=2",
      // A peer's source address may be that of a proxy or NAT; its certificate identifies it.
      "--experimental-peer-skip-client-san-verification",
      // Nodes have certificates from the same CA, without this name. The same option for the client port
      // breaks the JSON gateway's connection to its own member, so that port belongs on loopback.
      fmt::format("--peer-cert-allowed-hostname={}", kControllerDnsName),
      "--logger=zap",
      "--log-outputs=stderr",
  };
  const TlsFiles tls = get_etcd_tls_files(config);
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + tls.ca_file.string());
    arguments.push_back(prefix + "cert-file=" + tls.certificate_file.string());
    arguments.push_back(prefix + "key-file=" + tls.key_file.string());
  }
  // etcd reads this file for each connection that it accepts.
  arguments.push_back("--peer-crl-file=" + tls.crl_file.string());
  // etcd would obey inherited ETCD_* and proxy variables. By default each of its own lookups would wait 5 s
  // for a dead name server. With more than one Go processor, an idle member spends a fifth of its CPU time on
  // waking threads, and a commit is under 1 ms faster (journal/decisions/changing-controllers.md).
  std::vector<std::string> environment = {"GOMAXPROCS=1", "RES_OPTIONS=timeout:1"};
  if (launch.proxy_port != 0) {
    environment.push_back(fmt::format("HTTPS_PROXY=http://127.0.0.1:{}", launch.proxy_port));
    environment.emplace_back("NO_PROXY=0.0.0.0/0,::/0");
  }
  return {.arguments = std::move(arguments),
          .log_path = get_etcd_log_path(config),
          .environment = std::move(environment)};
}

void rotate_etcd_log(const std::filesystem::path& log_path) {
  std::error_code error;
  if (std::filesystem::file_size(log_path, error) < kMaxLogBytes || error) return;
  std::filesystem::copy_file(log_path, log_path.string() + ".1",
                             std::filesystem::copy_options::overwrite_existing, error);
  std::filesystem::resize_file(log_path, 0, error);
}

}  // namespace twinstore
