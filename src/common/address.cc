#include "common/address.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

namespace twinstore {

bool is_ip_address(const std::string& host) {
  in6_addr bytes{};
  return inet_pton(AF_INET, host.c_str(), &bytes) == 1 || inet_pton(AF_INET6, host.c_str(), &bytes) == 1;
}

bool is_loopback_address(const std::string& host) {
  return is_ip_address(host) && (host.starts_with("127.") || host == "::1");
}

std::string normalize_url(std::string url) {
  if (url.find(':', url.find('[')) > url.find(']'))
    std::erase_if(url, [](char character) { return character == '[' || character == ']'; });
  return url;
}

Result<Address> parse_address(std::string_view text) {
  const auto invalid = [&](std::string_view reason) {
    return make_error(ErrorCode::kInvalidArgument, "address {:?} is not host:port: {}", text, reason);
  };
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return invalid("the port is missing");

  Address address;
  const char* end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data() + colon + 1, end, address.port);
  if (error != std::errc() || parsed_end != end) return invalid("the port is not a number up to 65535");

  std::string_view host = text.substr(0, colon);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  address.host = host;
  const bool has_valid_characters = std::ranges::all_of(host, [&](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '-' || (is_bracketed && c == ':');
  });
  if (host.empty() || !has_valid_characters || (is_bracketed && !is_ip_address(address.host))) {
    return invalid("the host is not a DNS name, an IPv4 address or an IPv6 address in brackets");
  }
  return address;
}

}  // namespace twinstore
