#include "lab/link/link_emulator.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <cerrno>

namespace twinstore {

LinkEmulator::LinkEmulator(std::shared_ptr<LinkState> link, std::vector<LinkRoute> routes,
                           size_t thread_count)
    : link_(std::move(link)), routes_(std::move(routes)), stop_event_(eventfd(0, EFD_CLOEXEC)) {
  while (workers_.size() < thread_count) workers_.push_back(std::make_unique<LinkWorker>(*link_));
  acceptor_ = std::thread([this] { accept_connections(); });
}

LinkEmulator::~LinkEmulator() {
  eventfd_write(stop_event_.get(), 1);
  acceptor_.join();
}

void LinkEmulator::accept_connections() {
  std::vector<pollfd> descriptors;
  descriptors.reserve(routes_.size() + 1);
  for (const LinkRoute& route : routes_)
    descriptors.push_back({.fd = route.listener.get(), .events = POLLIN});
  descriptors.push_back({.fd = stop_event_.get(), .events = POLLIN});

  size_t connection_count = 0;
  while (descriptors.back().revents == 0) {
    if (poll(descriptors.data(), descriptors.size(), -1) < 0) continue;
    for (size_t index = 0; index < routes_.size(); ++index) {
      if (descriptors[index].revents == 0) continue;
      const LinkRoute& route = routes_[index];
      Descriptor socket(accept4(route.listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        if (errno == EMFILE || errno == ENFILE) {
          spdlog::error(make_errno_error("accept a connection").value().message);
          std::this_thread::sleep_for(100ms);
        }
        continue;
      }
      std::optional<SiteId> source_site;
      if (!route.is_from_other_site || route.is_from_other_site(socket.get()))
        source_site = 1 - route.target_site;
      workers_[connection_count++ % workers_.size()]->add_connection(std::move(socket), route.target_port,
                                                                     source_site);
    }
  }
}

}  // namespace twinstore
