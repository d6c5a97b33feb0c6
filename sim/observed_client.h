#pragma once

#include "sim/cluster.h"
#include "sim/exactly_once_model.h"

namespace twinstore::sim {

// A Client on a machine of its own. Each Commit and GetTransaction that it sends for a transaction of the
// model is added to the model's calls, and some are sent once more much later, as by a proxy's queue.
class ObservedClient : private HttpClient {
 public:
  ObservedClient(Cluster& cluster, ExactlyOnceModel& model, const ClientConfig& config, SiteId site,
                 double duplicate_probability);

  Client& get_client() { return client_; }

 private:
  void send(const std::string& origin, HttpRequest request, Duration timeout,
            Completion<HttpResponse> done) override;
  void send_call(ExactlyOnceModel::Call call, const std::string& origin, HttpRequest request,
                 Duration timeout, Completion<HttpResponse> done);
  // Empty if the request is not about a transaction of the model.
  [[nodiscard]] std::optional<ExactlyOnceModel::Call> describe_request(const HttpRequest& request) const;

  Cluster& cluster_;
  World& world_;
  ExactlyOnceModel& model_;
  const double duplicate_probability_;
  Machine machine_;
  HttpClient& http_client_;
  Client client_;
};

}  // namespace twinstore::sim
