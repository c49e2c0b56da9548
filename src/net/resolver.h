#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/poller.h"
#include "net/socket_address.h"

namespace clustermap::net {

// Resolves names from /etc/hosts and DNS with c-ares, without a thread. Each name and each address family has its own
// query, so a slow one delays no other. A name keeps its last good addresses until a lookup returns others.
class Resolver {
 public:
  struct Resolution {
    std::vector<SocketAddress> addresses;  // With port 0. The families alternate.
    bool is_pending = false;               // A lookup is in progress.
    std::string error;                     // The cause of the last failed query.
  };
  using ChangeHandler = std::function<void(const std::string& host)>;

  // `on_change` is called when a query for `host` has ended. It must not call this object.
  Resolver(Poller& poller, ChangeHandler on_change);
  Resolver(const Resolver&) = delete;
  ~Resolver();

  // Starts a lookup of `host`, unless it is an IP address or a lookup is in progress or has ended recently.
  void refresh_host(const std::string& host);
  Resolution get_resolution(const std::string& host) const;

 private:
  class Query;
  struct Family {
    std::vector<SocketAddress> addresses;
    std::unique_ptr<Query> query;
    Clock::time_point refresh_time;
    int status = 0;  // Of the last query, as a c-ares code.
    // Repeats a query that failed after a server's timeout, with a longer one. Nothing waits for it.
    std::unique_ptr<Query> slow_query{};
  };
  using Families = std::array<Family, 2>;  // IPv4 and IPv6.

  void finish_query(const std::string& host, size_t family_index);
  void finish_slow_query(const std::string& host, size_t family_index);

  Poller& poller_;
  ChangeHandler on_change_;
  std::map<std::string, Families> hosts_;
};

}  // namespace clustermap::net
