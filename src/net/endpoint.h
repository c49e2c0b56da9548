#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace clustermap::net {

struct Endpoint {
  std::string host;  // A DNS name or an IP address, without brackets.
  uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

// Accepts HOST:PORT and [IPV6]:PORT.
Result<Endpoint> parse_endpoint(std::string_view text);
// As parse_endpoint, and PORT+2 must be a port too.
Result<Endpoint> parse_member_endpoint(std::string_view text);
std::string format_endpoint(const Endpoint& endpoint);

bool is_ip_address(const std::string& host);
bool is_loopback_host(const std::string& host);

Endpoint get_https_endpoint(const Endpoint& member);
Endpoint get_subscriber_endpoint(const Endpoint& member);

}  // namespace clustermap::net
