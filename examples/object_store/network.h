#pragma once

#include <clustermap/client.h>

#include <nlohmann/json.hpp>

#include "tls_socket.h"

// Blocking calls over TLS. A request and its response are one line of JSON each. Addresses are IPv4:PORT.
// The first call on each connection is "hello", in which both processes prove their identities.
namespace object_store {

using Json = nlohmann::json;
using RequestHandler = std::function<Json(const Json& request, const clustermap::PeerIdentity& sender)>;

// The process at the address has answered, with an error.
struct RefusalError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Receiver {
  clustermap::DaemonId id = 0;
  std::string address;
  // Set it only for a request without a secret whose response is ignored.
  bool may_have_unlisted_key = false;
};

// Sends `request` only to a process whose key the newest map of `client` lists for that daemon.
// Throws std::runtime_error if the peer is unreachable or its handler throws. The request may still take effect.
// Each time that sending or receiving makes no progress for `timeout`, the call fails unless `should_wait` returns
// true.
Json call_address(const clustermap::Client& client, const Receiver& receiver, const Json& request, Duration timeout,
                  const std::function<bool()>& should_wait = {});

// Returns once `address` accepts connections. Each connection has a thread. The sender has proved only that it holds
// its key, so `handler` must check it against the map, for each request. `client` must outlive the process's threads.
void start_server(const clustermap::Client& client, const std::string& address, RequestHandler handler);

}  // namespace object_store
