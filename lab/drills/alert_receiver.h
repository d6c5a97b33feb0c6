#pragma once

#include <mutex>

#include "common/child_process.h"
#include "lab/drills/drill.h"
#include "lab/workload/loop_thread.h"
#include "net/http_server.h"

namespace twinstore {

// Runs `twinstore alert` against a drill's cluster, with a webhook on the loopback interface.
class AlertReceiver final : private HttpHandler {
 public:
  // Returns after the first post. Throws DrillError.
  explicit AlertReceiver(Drill& drill);
  ~AlertReceiver() override { thread_.stop(); }

  // The number of posts so far that name the health code.
  [[nodiscard]] size_t count_alerts(std::string_view code) const;

 private:
  tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) override;

  mutable std::mutex mutex_;
  std::vector<std::string> bodies_;
  LoopThread thread_;
  std::unique_ptr<HttpServer> server_;
  std::unique_ptr<ChildProcess> process_;
};

}  // namespace twinstore
