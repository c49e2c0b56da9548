#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "net/poller.h"
#include "protocol/frame_decoder.h"

namespace clustermap::net {

// Frames and descriptors on a non-blocking Unix stream socket.
class LocalSocket {
 public:
  // Its functions run only from Poller::process_events(). Only handle_close() may destroy the socket.
  class Owner {
   public:
    virtual ~Owner() = default;
    // An error closes the connection.
    virtual Status handle_frame(std::string_view payload) = 0;
    // Follows a refusal by try_send_message().
    virtual void handle_writable() {}
    // Must destroy the socket.
    virtual void handle_close(const Error& error) = 0;
  };

  struct Limits {
    size_t max_payload_bytes = 0;
    bool accepts_descriptors = false;
  };

  LocalSocket(Poller& poller, UniqueDescriptor descriptor, Limits limits, Owner& owner);
  LocalSocket(const LocalSocket&) = delete;
  ~LocalSocket();

  // Queues the frame and `descriptors` only if the kernel takes at least its first byte, so the queue never holds more
  // than the rest of one frame.
  bool try_send_message(const google::protobuf::MessageLite& message, std::span<const int> descriptors = {});
  // Returns up to `count` of the received descriptors, oldest first.
  std::vector<UniqueDescriptor> take_descriptors(size_t count) { return received_descriptors_.take_descriptors(count); }
  bool has_input() const;
  bool is_peer_closed() const;
  // Unlike destruction, it also ends the connection if a child of fork() has the descriptor.
  void shut_down() const;

 private:
  void watch_socket(bool is_blocked);
  void handle_events();
  Status receive_frames();
  size_t send_bytes(std::string_view bytes, std::span<const int> descriptors) const;

  Poller& poller_;
  UniqueDescriptor descriptor_;
  Owner& owner_;
  bool accepts_descriptors_;
  bool is_blocked_ = false;
  FrameDecoder decoder_;
  std::string output_;
  size_t output_offset_ = 0;
  DescriptorQueue received_descriptors_;
};

struct LocalConnection {
  UniqueDescriptor descriptor;
  std::string socket_id;  // Identifies the socket file on this machine, by whichever path it was reached.
};

// Never blocks. Returns `connection_failed`.
Result<LocalConnection> connect_local_socket(const std::filesystem::path& path);
// Replaces the socket file `path` with one to which every user may connect. Throws std::system_error.
LocalConnection listen_on_local_socket(const std::filesystem::path& path);

}  // namespace clustermap::net
