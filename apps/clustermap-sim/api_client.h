#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <memory>
#include <vector>

#include "clustermap-sim/command.h"
#include "clustermap-sim/fleet.h"

namespace clustermap::sim {

// Submits commands over persistent HTTPS connections. It chooses and leaves members as the Python client does; see
// "Failover" in docs/python-client.md. Not thread-safe.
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
    std::vector<Connection*> busy_connections;
    uint32_t id = 0;  // 0 until it has answered.
    TimeNs avoided_until = 0;
    TimeNs last_response_time = 0;
    TimeNs handshake_duration = 0;
    bool is_leader = false;
    bool is_watched = false;
  };
  using Response = boost::beast::http::response<boost::beast::http::string_body>;

  Member& choose_next_member();
  Member& choose_member();
  std::unique_ptr<Connection> take_connection(Member& member);
  boost::asio::awaitable<void> open_connection(Member& member, Connection& connection, TimeNs timeout);
  boost::asio::awaitable<Response> send_request(Member& member, Connection& connection, std::string request,
                                                TimeNs timeout);
  boost::asio::awaitable<Outcome> send_attempt(Member& member, const Command& command, TimeNs timeout);
  // Closes their connections, as far as the retry budget permits.
  void abandon_attempts(Member& member, const Connection* answered_connection);
  // Ends the attempts at `member` when it is silent. Runs while there are any.
  boost::asio::awaitable<void> watch_member(Member& member);
  boost::asio::awaitable<bool> is_silent(Member& member);

  boost::asio::io_context& io_context_;
  net::TlsContext tls_context_;
  std::string token_;
  TimeNs resolution_timeout_;
  std::vector<Member> members_;
  size_t next_member_index_ = 0;
  uint32_t leader_id_ = 0;
  double retry_tokens_;
};

}  // namespace clustermap::sim
