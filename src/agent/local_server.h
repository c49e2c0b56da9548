#pragma once

#include <map>
#include <span>

#include "agent/dispatcher.h"
#include "base/token_bucket.h"
#include "net/ed25519.h"
#include "net/local_socket.h"
#include "os/files.h"

namespace clustermap::agent {

// The agent's socket. It authenticates both ends of each connection, limits what a local user can cost, and passes the
// rest to the dispatcher.
class LocalServer {
 public:
  // Throws std::system_error, or std::runtime_error if another agent has `socket_path`.
  LocalServer(net::Poller& poller, Dispatcher& dispatcher, const std::filesystem::path& socket_path,
              std::string cluster_id, net::SigningKey key);
  ~LocalServer();

  // Until one of these two is called, handshakes wait.
  void start_service(std::string credential);
  // Closes the greeted connections with `reason`. The others, and new ones, learn it and wait for start_service().
  void suspend_service(const Error& reason);
  bool is_serving() const { return !credential_.empty(); }

  bool try_send_event(SubscriberId id, const pb::AttachmentEvent& event, std::span<const int> descriptors = {});
  bool is_peer_closed(SubscriberId id) const;
  // Does not call the dispatcher.
  // `epoch` is the one in which a denial holds.
  void close_connection(SubscriberId id, const Error& reason, EpochNumber epoch = 0);

 private:
  class Connection;

  void watch_listener();
  void accept_connection();
  Status admit_user(int descriptor);

  net::Poller& poller_;
  Dispatcher& dispatcher_;
  std::filesystem::path socket_path_;
  os::File lock_file_;
  net::LocalConnection listener_;
  net::Poller::Timer accept_timer_;
  std::string cluster_id_;
  net::SigningKey key_;
  std::string credential_;
  std::optional<Error> suspension_;
  size_t max_connection_count_;
  SubscriberId last_id_ = 0;
  std::map<uid_t, TokenBucket> handshake_limits_;
  size_t authenticated_count_ = 0;
  std::map<std::string, size_t> identity_counts_;  // By public key.
  std::map<SubscriberId, std::unique_ptr<Connection>> connections_;
  TokenBucket log_limit_{10, 100};
};

}  // namespace clustermap::agent
