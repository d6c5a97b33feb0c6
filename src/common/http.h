#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/result.h"
#include "common/runtime.h"

namespace twinstore {

// Names are lower case.
using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

inline std::optional<std::string_view> find_header(const HttpHeaders& headers, std::string_view name) {
  for (const auto& [header_name, value] : headers) {
    if (header_name == name) return value;
  }
  return std::nullopt;
}

struct HttpRequest {
  std::string method = "POST";
  std::string target;
  HttpHeaders headers;
  std::string body;
  // If set, a client stores in it when part of a large request or response was last transferred.
  std::shared_ptr<std::optional<Time>> progress_time = nullptr;
  // If set, a client fails the request with kResourceExhausted once it has waited this long for a connection
  // while the origin answered others.
  std::optional<Duration> max_queue_time = std::nullopt;
  // The same after this time, whether or not the origin answered: a busy node defers its handshakes. The
  // caller may change it while the request waits.
  std::shared_ptr<const std::optional<Time>> max_send_time = nullptr;
  // A server sets the IP address of the client. It is valid during accept_request().
  std::string_view source_address;

  [[nodiscard]] Time get_max_send_time() const {
    return max_send_time ? max_send_time->value_or(Time::max()) : Time::max();
  }
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  std::string body;
  // If set, it accounts for the memory of `body`, and the server keeps it until the body has been sent.
  std::shared_ptr<void> memory = nullptr;
};

using HttpResponder = std::function<void(HttpResponse)>;

enum class HandlerLoad : uint8_t {
  kNormal,
  // More requests would only wait.
  kCongested,
  // More requests would be refused.
  kOverloaded,
};

class HttpHandler {
 public:
  // Receives the body of an accepted request, and calls the responder once, possibly inline.
  struct BodyHandler : std::function<void(std::string body, HttpResponder)> {
    using function::function;

    // Each priority has its own buffer space.
    WorkClass priority = WorkClass::kCounter;
    // For a refusal that is decided later: the server need not buffer the body, and may pass an empty one.
    bool ignores_body = false;
    // If set, it is called instead of the handler when the server has no space for the body.
    std::function<void(const Error&)> record_refusal;
    // If set, it is called, perhaps repeatedly, while the body arrives slowly or not at all.
    std::function<void()> record_stall;
  };

  virtual ~HttpHandler() = default;

  // Decides from the headers alone, before the body is buffered: `head.body` is empty. The error value
  // is the response to a refused request.
  virtual tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) = 0;
  // The server defers new connections under load.
  [[nodiscard]] virtual HandlerLoad get_load() const { return HandlerLoad::kNormal; }
};

// HTTP/1.1 with pooled connections. Call from the event loop.
class HttpClient {
 public:
  virtual ~HttpClient() = default;

  // `origin` is such as "https://127.0.0.1:7001". `done` never runs inline. It fails with kUnavailable
  // or kResourceExhausted only if no byte of the request was sent, else with kDeadlineExceeded or kUnknown.
  virtual void send(const std::string& origin, HttpRequest request, Duration timeout,
                    Completion<HttpResponse> done) = 0;
  // Resolves the host name of `origin` in the background, because a name server may fail together with a
  // site.
  virtual void prefetch_addresses(const std::string& /*origin*/) {}
};

}  // namespace twinstore
