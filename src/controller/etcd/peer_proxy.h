#pragma once

#include <set>
#include <thread>

#include "common/topology.h"
#include "net/tcp_listener.h"

namespace twinstore {

// An HTTP CONNECT proxy on loopback, through which etcd dials the peers that have DNS names. etcd itself
// would need a name server for every connection; the proxy uses HostCache. TLS stays end to end.
class EtcdPeerProxy {
 public:
  // Starts a thread. It runs even if no peer has a name, because one that has may be added later.
  static Result<std::unique_ptr<EtcdPeerProxy>> start();
  ~EtcdPeerProxy();

  // From now on it dials each `etcd_peer_address` of `controllers` that has a DNS name, and nothing else.
  void set_targets(const std::vector<ControllerSpec>& controllers);
  [[nodiscard]] uint16_t get_port() const { return port_; }

 private:
  EtcdPeerProxy();

  // Only the proxy's thread uses it.
  std::set<std::string> targets_;
  // Each open tunnel holds a copy.
  const std::shared_ptr<int> tunnel_counter_ = std::make_shared<int>();
  EventLoop loop_;
  TcpListener listener_;
  uint16_t port_ = 0;
  std::thread thread_;
};

}  // namespace twinstore
