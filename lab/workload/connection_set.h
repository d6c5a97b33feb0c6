#pragma once

#include <memory>
#include <vector>

#include "client/client_config.h"
#include "lab/workload/misbehaving_client.h"

namespace twinstore {

// Holds several connections to every node and uses them in rotation, so that the nodes serve as many active
// sockets as there are service counters. It opens more when all of a node's are busy.
class ConnectionSet final : public HttpClient {
 public:
  ConnectionSet(EventLoop& loop, const std::shared_ptr<TlsContext>& tls, size_t connections_per_node,
                size_t max_connections_per_node, AttemptObserver observer);

  // Connects to every node of `config`, a few handshakes at a time. Nodes that are down are skipped.
  void open_connections(const ClientConfig& config, Task done);

  void send(const std::string& origin, HttpRequest request, Duration timeout,
            Completion<HttpResponse> done) override;

 private:
  void open_next_connection(const std::string& origin, size_t pool_index, Task done);

  std::vector<std::unique_ptr<HttpClient>> pools_;
  size_t next_pool_index_ = 0;
  AttemptObserver observer_;
};

}  // namespace twinstore
