#pragma once

#include "clustermap/error.h"
#include "map/address.h"

namespace clustermap::client {

// Takes ClientCredentials::address. Throws ClientError `invalid_argument`.
inline map::IpAddress parse_peer_address(std::string_view text) {
  // No text has both forms. Trying the likely one first saves the construction of an error for each request.
  if (text.find(':') == std::string_view::npos) {
    if (const auto address = map::parse_ip_address(text)) return *address;
  }
  if (const auto address = map::parse_socket_address(text)) return address->ip;
  if (const auto address = map::parse_ip_address(text)) return *address;
  throw ClientError("invalid_argument",
                    "client.address must be IP or IP:PORT, such as 192.0.2.7 or [2001:db8::7]:6800");
}

}  // namespace clustermap::client
