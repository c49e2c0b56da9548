#include "client/session_relays.h"

#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <cstring>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::client {
namespace {

constexpr std::chrono::seconds kResolutionLifetime{5};

template <typename Table>
std::vector<net::Endpoint> read_endpoints(const RecordReader& records, std::string_view prefix) {
  std::vector<net::Endpoint> endpoints;
  records.scan_records(prefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* record = map::decode_record<Table>(value)) {
      if (auto endpoint = net::parse_endpoint(map::to_view(record->address()))) endpoints.push_back(*endpoint);
    }
    return true;
  });
  return endpoints;
}

std::vector<net::Endpoint> subtract_endpoints(std::vector<net::Endpoint> endpoints,
                                              const std::vector<net::Endpoint>& excluded) {
  for (const net::Endpoint& endpoint : excluded) std::erase(endpoints, endpoint);
  return endpoints;
}

}  // namespace

Result<std::vector<SocketAddress>> resolve_endpoint(const net::Endpoint& endpoint) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int code = getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &list)) {
    return Error{ErrorCode::kConnectionFailed,
                 fmt::format("cannot resolve '{}': {}", endpoint.host, gai_strerror(code))};
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(list);
  return addresses;
}

RelayDirectory::RelayDirectory(const ClientConfig& config) {
  std::ranges::transform(config.members, std::back_inserter(configured_members_), net::get_subscriber_endpoint);
  members_ = configured_members_;
}

void RelayDirectory::update_from_map(const EpochState& state) {
  if (state.epoch <= map_epoch_) return;
  map_epoch_ = state.epoch;
  standalone_relays_ = read_endpoints<fb::Relay>(state.records, map::kRelayPrefix);
  // The configured members stay, because a cached map may be older than the configuration.
  members_ = configured_members_;
  for (const net::Endpoint& member : read_endpoints<fb::Member>(state.records, map::kMemberPrefix)) {
    const net::Endpoint endpoint = net::get_subscriber_endpoint(member);
    if (std::ranges::count(members_, endpoint) == 0) members_.push_back(endpoint);
  }
}

std::vector<net::Endpoint> RelayDirectory::list_candidates(const std::vector<net::Endpoint>& excluded) const {
  std::vector<net::Endpoint> relays = subtract_endpoints(standalone_relays_, excluded);
  return relays.empty() ? subtract_endpoints(members_, excluded) : relays;
}

net::Endpoint RelayDirectory::choose_endpoint(uint64_t order_seed, std::vector<net::Endpoint>& failed_endpoints) const {
  std::vector<net::Endpoint> candidates = list_candidates(failed_endpoints);
  if (candidates.empty()) {
    failed_endpoints.clear();
    candidates = list_candidates({});
  }
  return std::ranges::max(candidates, {}, [order_seed](const net::Endpoint& endpoint) {
    return std::hash<std::string>()(fmt::format("{} {}", net::format_endpoint(endpoint), order_seed));
  });
}

Result<SocketAddress> RelayDirectory::get_address(const net::Endpoint& endpoint, net::Clock::time_point now) {
  Resolution& resolution = resolutions_[net::format_endpoint(endpoint)];
  if (now >= resolution.expiry_time) {
    resolution.addresses = resolve_endpoint(endpoint);
    resolution.expiry_time = now + kResolutionLifetime;
  }
  if (!resolution.addresses) return resolution.addresses.error();
  return (*resolution.addresses)[resolution.use_count++ % resolution.addresses->size()];
}

}  // namespace clustermap::client
