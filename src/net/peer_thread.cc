#include "net/peer_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

namespace twinstore {

Result<std::unique_ptr<PeerThread>> PeerThread::create(PeerThreadRole role, PeerTransport& main_transport,
                                                       const TlsFiles& tls_files) {
  std::unique_ptr<PeerThread> thread(new PeerThread(role));
  return TlsContext::load(TlsRole::kPeer, tls_files).map([&](std::shared_ptr<TlsContext> tls) {
    thread->tls_ = std::move(tls);
    thread->transport_ = main_transport.create_secondary(thread->loop_, thread->tls_, role.preamble);
    return std::move(thread);
  });
}

void PeerThread::start(PeerHandler& handler) {
  transport_->set_handler(&handler);
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), role_.name);
    // Both apply to this thread alone on Linux.
    std::ignore = nice(role_.nice_increment);
    std::ignore = set_cpu_affinity(cpus_);
    loop_.run();
  });
}

void PeerThread::stop() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

void PeerThread::reload_certificates() {
  loop_.post([this] {
    if (const Result<> result = tls_->reload(); !result)
      spdlog::error("the {} thread keeps the previous certificate: {}", role_.name, result.error().message);
    transport_->close_revoked_connections();
  });
}

}  // namespace twinstore
