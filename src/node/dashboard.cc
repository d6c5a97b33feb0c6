#include "node/dashboard.h"

#include <span>

namespace twinstore {
namespace {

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
constexpr unsigned char kDomModule[] = {
#embed "../../web/dom.js"
};
constexpr unsigned char kEventsModule[] = {
#embed "../../web/events.js"
};
constexpr unsigned char kFormatModule[] = {
#embed "../../web/format.js"
};
constexpr unsigned char kHardwareModule[] = {
#embed "../../web/hardware.js"
};
constexpr unsigned char kLoadModule[] = {
#embed "../../web/load.js"
};
constexpr unsigned char kProfileModule[] = {
#embed "../../web/profile.js"
};
constexpr unsigned char kSummaryModule[] = {
#embed "../../web/summary.js"
};
#pragma clang diagnostic pop

constexpr std::pair<std::string_view, std::span<const unsigned char>> kScripts[] = {
    {"/dashboard.js", kScript},      {"/dom.js", kDomModule},           {"/events.js", kEventsModule},
    {"/format.js", kFormatModule},   {"/hardware.js", kHardwareModule}, {"/load.js", kLoadModule},
    {"/profile.js", kProfileModule}, {"/summary.js", kSummaryModule},
};

HttpResponse make_file_response(const char* content_type, std::span<const unsigned char> bytes) {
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
  for (const auto& [script_path, bytes] : kScripts) {
    if (path == script_path) return make_file_response("text/javascript; charset=utf-8", bytes);
  }
  return std::nullopt;
}

}  // namespace twinstore
