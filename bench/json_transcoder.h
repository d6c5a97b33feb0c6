#pragma once

#include "common/http.h"

namespace twinstore {

// Converts a Client's Get, Commit and Scan calls to JSON, and their replies back to protobuf.
class JsonTranscoder final : public HttpClient {
 public:
  explicit JsonTranscoder(HttpClient& http_client) : http_client_(http_client) {}

  void send(const std::string& origin, HttpRequest request, Duration timeout,
            Completion<HttpResponse> done) override;

 private:
  HttpClient& http_client_;
};

}  // namespace twinstore
