#include "net/endpoint.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "net/socket_address.h"

namespace clustermap::net {
namespace {

constexpr uint16_t kHttpsPortOffset = 1;
constexpr uint16_t kSubscriberPortOffset = 2;
constexpr size_t kMaxHostBytes = 253;

Result<Endpoint> parse_with_port_limit(std::string_view text, uint16_t max_port) {
  const Error error{ErrorCode::kInvalidAddress,
                    fmt::format("address '{}' is not HOST:PORT with a port from 1 to {}", text, max_port)};
  const size_t separator_index = text.rfind(':');
  if (separator_index == std::string_view::npos) return error;

  std::string_view host = text.substr(0, separator_index);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  const std::string_view punctuation = is_bracketed ? ".:" : ".-_";
  const auto is_host_character = [&](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           punctuation.find(character) != std::string_view::npos;
  };
  if (host.empty() || host.size() > kMaxHostBytes || !std::ranges::all_of(host, is_host_character)) return error;

  uint16_t port = 0;
  const auto parsed = std::from_chars(text.begin() + separator_index + 1, text.end(), port);
  if (parsed.ptr != text.end() || port == 0 || port > max_port) return error;
  return Endpoint{std::string(host), port};
}

}  // namespace

Result<Endpoint> parse_endpoint(std::string_view text) { return parse_with_port_limit(text, UINT16_MAX); }

Result<Endpoint> parse_member_endpoint(std::string_view text) {
  return parse_with_port_limit(text, UINT16_MAX - kSubscriberPortOffset);
}

std::string format_endpoint(const Endpoint& endpoint) {
  if (endpoint.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", endpoint.host, endpoint.port);
  return fmt::format("{}:{}", endpoint.host, endpoint.port);
}

bool is_ip_address(const std::string& host) { return parse_socket_address(host).has_value(); }

bool is_loopback_host(const std::string& host) {
  return host == "localhost" || host == "::1" || (is_ip_address(host) && host.starts_with("127."));
}

Endpoint get_https_endpoint(const Endpoint& member) {
  return {member.host, static_cast<uint16_t>(member.port + kHttpsPortOffset)};
}

Endpoint get_subscriber_endpoint(const Endpoint& member) {
  return {member.host, static_cast<uint16_t>(member.port + kSubscriberPortOffset)};
}

}  // namespace clustermap::net
