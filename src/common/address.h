#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace twinstore {

struct Address {
  // A DNS name or an IP address, without brackets.
  std::string host;
  uint16_t port = 0;
};

// Parses host:port, with an IPv6 host in brackets. Port 0 is accepted.
Result<Address> parse_address(std::string_view text);
// Removes the brackets around an IPv4 address, which parse_address() accepts but URL parsers reject.
std::string normalize_url(std::string url);
bool is_ip_address(const std::string& host);
// A DNS name is not, because it may resolve to any address.
bool is_loopback_address(const std::string& host);

}  // namespace twinstore
