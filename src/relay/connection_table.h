#pragma once

#include <sys/epoll.h>

#include <functional>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "net/event_loop.h"
#include "net/tls_context.h"
#include "relay/counters.h"
#include "relay/settings.h"
#include "relay/subscriber.h"

namespace clustermap::relay {

// Owns the listening socket and the subscribers: accepts, completes TLS handshakes, decodes requests and enforces the
// limits on their size, rate and duration. One loop iteration spends a bounded time here, so a reconnect storm cannot
// displace the distribution of epochs.
class ConnectionTable {
 public:
  struct Handlers {
    std::function<void(Subscriber&)> on_established;
    std::function<Status(Subscriber&, const pb::SubscriberRequest&)> on_request;
    std::function<void(Subscriber&, const Error&)> on_invalid_input;  // Also receives the errors of on_request.
    std::function<void(Subscriber&)> on_unblocked;
    std::function<void(Subscriber&)> on_feed_end;  // An admitted subscriber is closing or closed.
  };

  ConnectionTable(net::EventLoop& loop, const NodeConfig& config, const Settings& settings, Counters& counters,
                  Handlers handlers);
  ~ConnectionTable();

  // Until the first call, connections wait in the kernel's accept queue.
  void start_accepting();
  // Returns nullptr once the connection is closed.
  Subscriber* find_subscriber(SubscriberId id) const;
  void mark_admitted(Subscriber& subscriber);
  // Discards further input, and closes when the peer does or after a timeout.
  void mark_closing(Subscriber& subscriber);
  // Returns false if the subscriber is now blocked or closed. A closed one stays allocated until the next iteration.
  bool write_bytes(Subscriber& subscriber, std::string_view bytes);

 private:
  using TimeoutQueue = SubscriberQueue<&Subscriber::timeout_hook>;

  void poll_sockets();
  void handle_event(const epoll_event& event);
  void accept_connections();
  bool accept_connection();
  // For a connection that has sent its first bytes. Until its turn, only a hangup raises an event.
  void queue_handshake(Subscriber& subscriber);
  void start_handshake(Subscriber& subscriber);
  void start_queued_handshakes();
  void read_requests(Subscriber& subscriber);
  Status dispatch_requests(Subscriber& subscriber, std::string_view& input);
  void update_blocked_state(Subscriber& subscriber);
  void update_listener();
  void watch_descriptor(int operation, int descriptor, uint32_t events, Subscriber* subscriber) const;
  void enforce_timeouts();
  void close_expired(TimeoutQueue& queue, net::Clock::duration timeout);
  void close_connection(Subscriber& subscriber);
  void set_phase(Subscriber& subscriber, Subscriber::Phase phase);
  size_t get_handshake_count() const;

  const Settings& settings_;
  Counters& counters_;
  Handlers handlers_;
  net::TlsContext tls_context_;
  int listener_descriptor_;
  int epoll_descriptor_;
  bool is_started_ = false;
  bool is_accepting_ = false;
  bool has_accept_failed_ = false;
  SubscriberId next_id_ = 1;
  size_t admitted_count_ = 0;
  size_t unstarted_count_ = 0;  // Connections before their handshake.
  TimeoutQueue queued_;
  TimeoutQueue handshaking_;
  TimeoutQueue blocked_;
  TimeoutQueue closing_;
  std::unordered_map<SubscriberId, std::unique_ptr<Subscriber>> subscribers_;
  std::vector<std::unique_ptr<Subscriber>> closed_subscribers_;
  std::string input_buffer_;
  net::Timer timeout_timer_;
  net::Timer deletion_timer_;
  std::optional<net::ReadWatcher> epoll_watcher_;
};

}  // namespace clustermap::relay
