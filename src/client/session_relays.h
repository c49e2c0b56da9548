#pragma once

#include <sys/socket.h>

#include <map>
#include <string>
#include <vector>

#include "config/config.h"
#include "records/epoch_state.h"

namespace clustermap::client {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;  // 0 means "no address".

  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// Returns at least one address, or `connection_failed`. Blocks on DNS.
Result<std::vector<SocketAddress>> resolve_endpoint(const net::Endpoint& endpoint);

// The relays that a subscriber knows from its configuration and from the newest map.
class RelayDirectory {
 public:
  explicit RelayDirectory(const ClientConfig& config);

  // Takes the member and relay records of `state`, unless those of a newer epoch are known.
  void update_from_map(const EpochState& state);
  // Returns the standalone relays that are not `excluded`, or else the members that are not.
  std::vector<net::Endpoint> list_candidates(const std::vector<net::Endpoint>& excluded) const;
  // Returns the candidate that ranks first for `order_seed`, and clears `failed_endpoints` if it excludes every relay.
  // Rendezvous hashing gives each seed a stable order, so the load evens out again after a relay returns or is added.
  net::Endpoint choose_endpoint(uint64_t order_seed, std::vector<net::Endpoint>& failed_endpoints) const;
  // As resolve_endpoint(), with results cached for a few seconds. Successive calls rotate through the addresses.
  Result<SocketAddress> get_address(const net::Endpoint& endpoint, net::Clock::time_point now);

 private:
  struct Resolution {
    Result<std::vector<SocketAddress>> addresses;
    net::Clock::time_point expiry_time;
    size_t use_count = 0;
  };

  std::vector<net::Endpoint> configured_members_;
  std::vector<net::Endpoint> members_;
  std::vector<net::Endpoint> standalone_relays_;
  EpochNumber map_epoch_ = 0;
  std::map<std::string, Resolution> resolutions_;
};

}  // namespace clustermap::client
