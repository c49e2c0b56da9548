#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <memory>
#include <vector>

#include "clustermap-sim/command.h"
#include "clustermap-sim/fleet.h"

namespace clustermap::sim {

// Submits commands to all members in turn over persistent HTTPS connections. Not thread-safe.
class ApiClient {
 public:
  ApiClient(boost::asio::io_context& io_context, const ClusterAccess& access, TimeNs resolution_timeout);
  ~ApiClient();

  // Adds an idle connection to the next member, if it is reachable.
  boost::asio::awaitable<void> open_idle_connection();
  // Repeats `command` with the same request id on other members until its outcome is final. Returns `refused` after 3 s
  // without quorum only if no attempt can be in the log, and `unknown` only after the resolution timeout.
  boost::asio::awaitable<Outcome> submit_command(const Command& command);

 private:
  struct Connection;
  struct Member {
    net::Endpoint endpoint;
    std::vector<std::unique_ptr<Connection>> idle_connections;
    TimeNs avoided_until = 0;
  };

  Member& choose_member();
  boost::asio::awaitable<std::unique_ptr<Connection>> open_connection(const Member& member, TimeNs timeout);
  boost::asio::awaitable<Outcome> send_attempt(Member& member, const Command& command, TimeNs timeout);

  boost::asio::io_context& io_context_;
  net::TlsContext tls_context_;
  std::string token_;
  TimeNs resolution_timeout_;
  std::vector<Member> members_;
  size_t next_member_index_ = 0;
};

}  // namespace clustermap::sim
