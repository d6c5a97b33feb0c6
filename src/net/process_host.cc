#include "net/process_host.h"

#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "common/files.h"
#include "net/background_state_file.h"
#include "net/host_cache.h"

namespace twinstore {

size_t raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0)
    spdlog::warn("cannot raise RLIMIT_NOFILE: {}", get_errno_message());
  getrlimit(RLIMIT_NOFILE, &limit);
  constexpr rlim_t kReservedDescriptorCount = 65536;
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kReservedDescriptorCount) - 1));
  return limit.rlim_cur;
}

Result<std::unique_ptr<ProcessHost>> ProcessHost::start(const ProcessConfig& config) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(config.name, std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  const NodeSpec* node = config.topology.find_node(config.name);
  const Result<DescriptorBudget> descriptor_budget = divide_descriptors(
      raise_open_file_limit(), config.topology.list_processes().size(), node ? node->disks.size() : 0);
  if (!descriptor_budget) return tl::unexpected(descriptor_budget.error());
  // Everything that the process stores is private.
  umask(S_IRWXG | S_IRWXO);
  // A closed log pipe must not end the process.
  std::signal(SIGPIPE, SIG_IGN);

  std::unique_ptr<ProcessHost> host(new ProcessHost(get_tls_files(config.directory)));
  host->descriptor_budget_ = *descriptor_budget;
  EventLoop& loop = host->loop_;
  loop.handle_signal(SIGHUP, [self = host.get()] { self->reload_certificates(); });
  // Until run(), the process may block on a name server or a disk, and has acknowledged nothing.
  for (const int signal_number : {SIGTERM, SIGINT})
    std::signal(signal_number, [](int) { std::_Exit(EXIT_SUCCESS); });

  HostCache::get_instance().use_file(config.directory / "hosts");
  const ProcessSpec& process = config.get_process();
  auto transport = host->load_tls_context(TlsRole::kPeer).and_then([&](const auto& tls) {
    return PeerTransport::start(loop, tls,
                                {.id = process.id,
                                 .cluster_id = config.cluster_id,
                                 .listen_address = config.get_listen_address(process.peer_address),
                                 .dial_overrides = config.dial_overrides,
                                 .max_connection_count = descriptor_budget->peer_connection_count});
  });
  if (!transport) return tl::unexpected(transport.error());
  host->transport_ = std::move(*transport);
  for (const ProcessSpec* peer : config.topology.list_processes()) {
    host->transport_->set_peer_address(peer->id, peer->peer_address);
  }
  if (node != nullptr) {
    auto bulk_thread = BulkThread::create(*host->transport_, host->tls_files_);
    if (!bulk_thread) return tl::unexpected(bulk_thread.error());
    host->bulk_thread_ = std::move(*bulk_thread);
  }

  auto state_file = open_state_file(config.directory / kStateFileName);
  if (!state_file) return tl::unexpected(state_file.error());
  host->state_file_ = std::move(*state_file);
  return host;
}

Result<std::shared_ptr<TlsContext>> ProcessHost::load_tls_context(TlsRole role) {
  auto context = TlsContext::load(role, tls_files_);
  if (context) tls_contexts_.push_back(*context);
  return context;
}

void ProcessHost::reload_certificates() {
  for (const auto& context : tls_contexts_) {
    if (const Result<> result = context->reload(); !result) {
      spdlog::error("keeping the previous certificate and revocation list: {}", result.error().message);
      return;
    }
  }
  transport_->close_revoked_connections();
  if (bulk_thread_) bulk_thread_->reload_certificates();
  if (reload_handler_) reload_handler_();
  spdlog::info("reloaded {} and {}", tls_files_.certificate_file.string(), tls_files_.crl_file.string());
}

void ProcessHost::run(PeerHandler& handler, Duration shutdown_timeout) {
  for (const int signal_number : {SIGTERM, SIGINT})
    loop_.handle_signal(signal_number, [this] { loop_.stop(); });
  transport_->set_handler(&handler);
  loop_.run();
  transport_->set_handler(nullptr);
  spdlog::info("stopping");
  // Nothing is acknowledged before it is durable, so skipping the cleanup loses no data.
  std::thread([shutdown_timeout] {
    std::this_thread::sleep_for(shutdown_timeout);
    std::_Exit(EXIT_SUCCESS);
  }).detach();
  if (bulk_thread_) bulk_thread_->stop();
}

}  // namespace twinstore
