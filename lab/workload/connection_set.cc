#include "lab/workload/connection_set.h"

#include "net/http_client.h"

namespace twinstore {

ConnectionSet::ConnectionSet(EventLoop& loop, const std::shared_ptr<TlsContext>& tls,
                             size_t connections_per_node, size_t max_connections_per_node,
                             AttemptObserver observer)
    : pools_(connections_per_node), observer_(std::move(observer)) {
  const size_t pool_size = std::max<size_t>(2, max_connections_per_node / connections_per_node);
  for (auto& pool : pools_) pool = make_http_client(loop, tls, {.max_connections_per_origin = pool_size});
}

void ConnectionSet::open_connections(const ClientConfig& config, Task done) {
  // `done` runs when the last node's chain of handshakes releases this pointer.
  const std::shared_ptr<void> guard(nullptr, [done = std::move(done)](void*) { done(); });
  for (const auto& [site, urls] : config.sites) {
    for (const std::string& url : urls) open_next_connection(url, 0, [guard] {});
  }
}

void ConnectionSet::open_next_connection(const std::string& origin, size_t pool_index, Task done) {
  if (pool_index == pools_.size()) return done();
  pools_[pool_index]->send(
      origin, {.method = "GET", .target = "/healthz"}, 3s,
      [this, origin, pool_index, done = std::move(done)](const Result<HttpResponse>& reply) mutable {
        open_next_connection(origin, reply ? pool_index + 1 : pools_.size(), std::exchange(done, nullptr));
      });
}

void ConnectionSet::send(const std::string& origin, HttpRequest request, Duration timeout,
                         Completion<HttpResponse> done) {
  auto observe_reply = observer_(request);
  pools_[next_pool_index_++ % pools_.size()]->send(
      origin, std::move(request), timeout,
      [observe_reply = std::move(observe_reply), done = std::move(done)](Result<HttpResponse> reply) {
        observe_reply(reply);
        done(std::move(reply));
      });
}

}  // namespace twinstore
