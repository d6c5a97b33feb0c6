#pragma once

#include <thread>

#include "common/cpu_affinity.h"
#include "net/peer_transport.h"

namespace twinstore {

// A second event loop with its own connections to the peers, on a thread of lower priority. It carries the
// bytes of repairs, so that their TLS and copying delay no request.
class BulkThread {
 public:
  // `main_transport` passes on the connections that peers' bulk threads dial, and must not run afterwards.
  static Result<std::unique_ptr<BulkThread>> create(PeerTransport& main_transport, const TlsFiles& tls_files);
  ~BulkThread() { stop(); }

  // For use on the thread.
  BulkServices get_services() { return {loop_, *transport_}; }
  // Starts the thread, on the CPUs that the process had in create().
  void start(PeerHandler& handler);
  void stop();
  // Reads the certificate and the revocation list again.
  void reload_certificates();

 private:
  BulkThread() = default;

  const std::vector<int> cpus_ = get_cpu_affinity();
  EventLoop loop_;
  std::shared_ptr<TlsContext> tls_;
  std::unique_ptr<PeerTransport> transport_;
  std::thread thread_;
};

}  // namespace twinstore
