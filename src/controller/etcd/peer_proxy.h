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
  // Starts a thread. Returns null if no `etcd_peer_address` of `topology` has a DNS name.
  static Result<std::unique_ptr<EtcdPeerProxy>> start(const Topology& topology);
  ~EtcdPeerProxy();

  [[nodiscard]] uint16_t get_port() const { return port_; }

 private:
  explicit EtcdPeerProxy(std::set<std::string> targets);

  // The only host:port values that are dialled.
  const std::set<std::string> targets_;
  // Each open tunnel holds a copy.
  const std::shared_ptr<int> tunnel_counter_ = std::make_shared<int>();
  EventLoop loop_;
  TcpListener listener_;
  uint16_t port_ = 0;
  std::thread thread_;
};

}  // namespace twinstore
