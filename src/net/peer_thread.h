#pragma once

#include <thread>

#include "common/cpu_affinity.h"
#include "net/peer_transport.h"

namespace twinstore {

struct PeerThreadRole {
  const char* name;
  // Starts its connections, ahead of TLS. No TLS record starts with it.
  char preamble;
  int nice_increment;
};

// Carries the bytes of repairs, so that their TLS and copying delay no request. Beside each busy thread of
// normal priority, it keeps a tenth of a CPU.
inline constexpr PeerThreadRole kBulkThread{"bulk", 'B', 10};
// See DataLane.
inline constexpr PeerThreadRole kDataThread{"data", 'D', 0};

// A further event loop of a node, with its own connections to the peers' threads of the same role.
class PeerThread {
 public:
  // `main_transport` passes on the connections that those threads dial, and must not run afterwards.
  static Result<std::unique_ptr<PeerThread>> create(PeerThreadRole role, PeerTransport& main_transport,
                                                    const TlsFiles& tls_files);
  ~PeerThread() { stop(); }

  // For use on the thread.
  BulkServices get_services() { return {loop_, *transport_}; }
  // Starts the thread, on the CPUs that the process had in create().
  void start(PeerHandler& handler);
  void stop();
  // Reads the certificate and the revocation list again.
  void reload_certificates();

 private:
  explicit PeerThread(PeerThreadRole role) : role_(role) {}

  const PeerThreadRole role_;
  const std::vector<int> cpus_ = get_cpu_affinity();
  EventLoop loop_;
  std::shared_ptr<TlsContext> tls_;
  std::unique_ptr<PeerTransport> transport_;
  std::thread thread_;
};

}  // namespace twinstore
