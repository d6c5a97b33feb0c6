#include "controller/etcd/controller_host.h"

#include "net/http_client.h"

namespace twinstore {

Result<ProcessConfig> load_controller_config(const std::filesystem::path& config_file) {
  Result<ProcessConfig> config = load_process_config(config_file);
  if (config && config->topology.find_controller(config->name) == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "{} describes {}, which is not a controller",
                      config_file.string(), config->name);
  }
  return config;
}

Result<std::unique_ptr<ControllerHost>> ControllerHost::start(const std::filesystem::path& config_file) {
  auto host = std::make_unique<ControllerHost>();
  auto config = load_controller_config(config_file);
  if (!config) return tl::unexpected(config.error());
  host->config = std::move(*config);
  const std::filesystem::path data_directory = get_data_directory(host->config);

  auto directory = MemberDirectory::open(host->config);
  if (!directory) return tl::unexpected(directory.error());
  auto process = ProcessHost::start(host->config);
  if (!process) return tl::unexpected(process.error());
  host->process = std::move(*process);
  EventLoop& loop = host->process->get_loop();

  auto tls = host->process->load_tls_context(TlsRole::kHttpClient);
  if (!tls) return tl::unexpected(tls.error());
  host->http =
      make_http_client(loop, *tls, {.max_connections_per_origin = 32, .max_waiting_requests_per_origin = 64});
  auto proxy = EtcdPeerProxy::start();
  if (!proxy) return tl::unexpected(proxy.error());
  host->proxy = std::move(*proxy);
  host->etcd_host = make_local_etcd_host(host->config, host->proxy.get());
  host->supervisor = std::make_unique<EtcdSupervisor>(host->config, std::move(*directory), *host->etcd_host,
                                                      loop, host->process->get_transport(), *host->http);
  host->process->set_reload_handler(
      std::bind_front(&EtcdSupervisor::reload_credentials, host->supervisor.get()));

  auto control_server = ControlServer::start(
      loop, data_directory, std::bind_front(&EtcdSupervisor::handle_control_request, host->supervisor.get()));
  if (!control_server) return tl::unexpected(control_server.error());
  host->control_server = std::move(*control_server);
  return host;
}

}  // namespace twinstore
