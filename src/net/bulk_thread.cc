#include "net/bulk_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

namespace twinstore {
namespace {

// Beside each busy thread of normal priority, it keeps a tenth of a CPU.
constexpr int kNiceIncrement = 10;

}  // namespace

Result<std::unique_ptr<BulkThread>> BulkThread::create(PeerTransport& main_transport,
                                                       const TlsFiles& tls_files) {
  std::unique_ptr<BulkThread> bulk(new BulkThread());
  return TlsContext::load(TlsRole::kPeer, tls_files).map([&](std::shared_ptr<TlsContext> tls) {
    bulk->tls_ = std::move(tls);
    bulk->transport_ = main_transport.create_secondary(bulk->loop_, bulk->tls_);
    return std::move(bulk);
  });
}

void BulkThread::start(PeerHandler& handler) {
  transport_->set_handler(&handler);
  loop_.stop_load_sampling();
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "bulk");
    // Both apply to this thread alone on Linux.
    std::ignore = nice(kNiceIncrement);
    std::ignore = set_cpu_affinity(cpus_);
    loop_.run();
  });
}

void BulkThread::stop() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

void BulkThread::reload_certificates() {
  loop_.post([this] {
    if (const Result<> result = tls_->reload(); !result)
      spdlog::error("the bulk thread keeps the previous certificate: {}", result.error().message);
    transport_->close_revoked_connections();
  });
}

}  // namespace twinstore
