#pragma once

#include <google/protobuf/message_lite.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "net/endpoint.h"
#include "net/event_loop.h"
#include "net/tls_context.h"
#include "os/descriptors.h"

namespace clustermap::net {

// A stream of frames between two of clustermap's own processes. Destroying it closes the socket and drops unsent data.
// Handlers run from the event loop, never from inside a call on the connection.
class Connection {
 public:
  struct Handlers {
    std::function<void(std::string_view payload)> on_frame;
    std::function<void(const std::string& reason)> on_close;  // Once; also if connecting fails.
    Callback on_open = [] {};                                 // Connected, and the TLS handshake is complete.
    Callback on_partial_frame = [] {};  // Part of a frame arrived, which shows that the peer is live.
  };

  virtual ~Connection() = default;
  virtual void start(Handlers handlers) = 0;
  // Queues a frame, also before the connection is open. The frames of one loop iteration leave in one write.
  // The queue is unbounded: the caller limits it with get_queued_bytes().
  virtual void send_message(const google::protobuf::MessageLite& message) = 0;
  virtual size_t get_queued_bytes() const = 0;
  // Duplicates of `descriptors` arrive before the end of the next frame. Only for a Unix socket.
  virtual void send_descriptors(std::span<const int> descriptors) = 0;
  // Returns up to `count` received descriptors, oldest first. Only a connection from connect_unix() receives any.
  virtual std::vector<UniqueDescriptor> take_descriptors(size_t count) = 0;
  // A larger incoming frame closes the connection. The limit is kMaxFrameBytes at first, and applies from the next
  // frame.
  virtual void set_max_frame_bytes(size_t max_payload_bytes) = 0;
  // Empty without TLS and before the connection is open.
  virtual const PeerIdentity& get_peer() const = 0;
  const std::string& get_peer_name() const { return get_peer().name; }
};

using ConnectionPtr = std::unique_ptr<Connection>;

// Takes ownership of a connected Unix stream socket.
ConnectionPtr adopt_unix_socket(EventLoop& loop, int descriptor);
ConnectionPtr connect_unix(EventLoop& loop, const std::filesystem::path& socket_path);
// Closes unless it is open within 2 s, the lookup of the name included, and later if sent data stays unacknowledged for
// 3 s.
ConnectionPtr connect_tls(EventLoop& loop, TlsContext& context, const Endpoint& endpoint);

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

// Receives a connection that is not started yet.
using AcceptHandler = std::function<void(ConnectionPtr)>;

// These throw std::runtime_error if the address cannot be bound.
std::unique_ptr<Listener> listen_unix(EventLoop& loop, const std::filesystem::path& socket_path, AcceptHandler handler);
std::unique_ptr<Listener> listen_tls(EventLoop& loop, TlsContext& context, const Endpoint& endpoint,
                                     AcceptHandler handler);
// Returns a non-blocking listening TCP socket whose connections have TCP_NODELAY. `share_port` sets SO_REUSEPORT.
// The host "::" stands for every address of both families.
int open_tcp_listener(const Endpoint& endpoint, bool share_port);
// Whether `endpoint`, an address of this machine, accepts a TCP connection. Blocks.
bool is_listening(const Endpoint& endpoint);

}  // namespace clustermap::net
