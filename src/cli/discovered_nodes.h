#pragma once

#include <mutex>

#include "client/client_config.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// Passes the nodes that a command's clients have discovered to the clients that it creates later.
// Thread-safe.
class DiscoveredNodes {
 public:
  void update_routes(const v1::GetRoutesResponse& routes) {
    const std::scoped_lock lock(mutex_);
    nodes_ = routes.nodes();
  }

  // Extends only the sites that `config` has. A client ignores duplicate URLs.
  void add_urls(ClientConfig& config) const {
    const std::scoped_lock lock(mutex_);
    for (const v1::GetRoutesResponse::Node& node : nodes_) {
      if (const auto site = config.sites.find(node.site()); site != config.sites.end())
        site->second.push_back(node.url());
    }
  }

 private:
  mutable std::mutex mutex_;
  google::protobuf::RepeatedPtrField<v1::GetRoutesResponse::Node> nodes_;
};

}  // namespace twinstore
