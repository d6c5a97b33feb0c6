#pragma once

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "lab/link/link_worker.h"

namespace twinstore {

struct LinkRoute {
  // From listen_on_loopback().
  Descriptor listener;
  uint16_t target_port = 0;
  SiteId target_site = 0;
  // Tells whether an accepted socket was dialed from the other site. If unset, every one was.
  std::function<bool(int socket)> is_from_other_site;
};

// A TCP relay on loopback that stands for the inter-site link. All connections share one FIFO bottleneck
// in each direction. A full buffer pushes back on the senders instead of dropping. A cut is silent: bytes,
// new connections and closes are held until the link heals, as TCP's retransmissions would hold them.
// Relays on its own threads until it is destroyed.
class LinkEmulator {
 public:
  LinkEmulator(std::shared_ptr<LinkState> link, std::vector<LinkRoute> routes, size_t thread_count);
  ~LinkEmulator();

 private:
  void accept_connections();

  std::shared_ptr<LinkState> link_;
  std::vector<LinkRoute> routes_;
  std::vector<std::unique_ptr<LinkWorker>> workers_;
  Descriptor stop_event_;
  std::thread acceptor_;
};

}  // namespace twinstore
