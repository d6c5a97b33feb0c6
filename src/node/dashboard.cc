#include "node/dashboard.h"

namespace twinstore {
namespace {

// ccache:disable (ccache does not notice a change of an embedded file)
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wc23-extensions"
constexpr unsigned char kPage[] = {
#embed "../../web/index.html"
};
constexpr unsigned char kStyle[] = {
#embed "../../web/dashboard.css"
};
constexpr unsigned char kScript[] = {
#embed "../../web/dashboard.js"
};
#pragma clang diagnostic pop

template <size_t Size>
HttpResponse make_file_response(const char* content_type, const unsigned char (&bytes)[Size]) {
  return {.headers = {{"content-type", content_type},
                      {"content-security-policy", "default-src 'self'; frame-ancestors 'none'"},
                      {"x-content-type-options", "nosniff"},
                      {"cache-control", "no-cache"}},
          .body = std::string(std::begin(bytes), std::end(bytes))};
}

}  // namespace

std::optional<HttpResponse> find_dashboard_file(std::string_view path) {
  if (path == "/") return make_file_response("text/html; charset=utf-8", kPage);
  if (path == "/dashboard.css") return make_file_response("text/css; charset=utf-8", kStyle);
  if (path == "/dashboard.js") return make_file_response("text/javascript; charset=utf-8", kScript);
  return std::nullopt;
}

}  // namespace twinstore
