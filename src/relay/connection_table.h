#pragma once

#include <sys/epoll.h>

#include <deque>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "feed/publisher/publisher.h"
#include "net/event_loop.h"
#include "net/tls_context.h"
#include "relay/connection.h"
#include "relay/settings.h"

namespace clustermap::relay {

// Owns the listening socket and the connections: accepts, completes TLS handshakes, decodes requests and enforces the
// limits on their size, rate and duration. One loop iteration spends a bounded time here, so a reconnect storm cannot
// displace the distribution of epochs.
class ConnectionTable {
 public:
  ConnectionTable(net::EventLoop& loop, const NodeConfig& config, const Settings& settings,
                  net::TlsContext& tls_context, feed::Publisher& publisher);
  ~ConnectionTable();

  // Until the first call, connections wait in the kernel's accept queue.
  void start_accepting();
  // Call when the publisher has admitted the connection, or is closing it. A closing connection discards its input, and
  // is closed when the peer closes it or after a timeout.
  void follow_phase(Connection& connection);
  // A connection that this closes stays allocated until the next loop iteration.
  void write_bytes(Connection& connection, std::string_view bytes);

 private:
  using TimeoutQueue =
      boost::intrusive::list<Connection,
                             boost::intrusive::member_hook<Connection, feed::QueueHook, &Connection::timeout_hook>,
                             boost::intrusive::constant_time_size<false>>;

  void poll_sockets();
  void handle_event(const epoll_event& event);
  void accept_connections();
  bool accept_connection();
  // For a connection that has sent its first bytes. Until its turn, only a hangup raises an event.
  void queue_handshake(Connection& connection);
  void start_handshake(Connection& connection);
  void start_queued_handshakes();
  void read_requests(Connection& connection);
  Status dispatch_requests(Connection& connection, std::string_view input);
  void defer_input(Connection& connection, std::string_view input);
  void dispatch_deferred_input();
  void update_watched_events(Connection& connection) const;
  void update_blocked_state(Connection& connection);
  void update_listener();
  void watch_descriptor(int operation, int descriptor, uint32_t events, Connection* connection) const;
  void enforce_timeouts();
  void close_expired(TimeoutQueue& queue, net::Clock::duration timeout);
  void close_connection(Connection& connection);
  void set_stage(Connection& connection, Connection::Stage stage);
  size_t get_handshake_count() const;

  const Settings& settings_;
  net::TlsContext& tls_context_;
  feed::Publisher& publisher_;
  int listener_descriptor_;
  int epoll_descriptor_;
  bool is_started_ = false;
  bool is_accepting_ = false;
  bool has_accept_failed_ = false;
  size_t admitted_count_ = 0;
  size_t unstarted_count_ = 0;  // Connections before their handshake.
  TimeoutQueue queued_;
  TimeoutQueue handshaking_;
  TimeoutQueue blocked_;
  TimeoutQueue closing_;
  std::unordered_map<const Connection*, std::unique_ptr<Connection>> connections_;
  std::vector<std::unique_ptr<Connection>> closed_connections_;
  // By name. An entry outlives its connections, because reconnecting must not refill it.
  std::unordered_map<std::string, TokenBucket> rack_relay_buckets_;
  std::deque<Connection*> throttled_connections_;  // Those with `deferred_input`.
  std::string input_buffer_;
  net::Timer timeout_timer_;
  net::Timer deletion_timer_;
  net::Timer throttle_timer_;
  std::optional<net::ReadWatcher> epoll_watcher_;
};

}  // namespace clustermap::relay
