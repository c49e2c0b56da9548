#pragma once

#include <string_view>
#include <utility>

// Blocking operations on descriptors, for both ends of a worker's sockets. Errors are std::system_error.
namespace clustermap {

class UniqueDescriptor {
 public:
  explicit UniqueDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  UniqueDescriptor(UniqueDescriptor&& other) noexcept : descriptor_(other.release()) {}
  ~UniqueDescriptor();

  int get() const { return descriptor_; }
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_;
};

struct SocketPair {
  UniqueDescriptor local;
  UniqueDescriptor remote;
};

SocketPair create_socket_pair();
// Does nothing if the peer has closed `socket`.
void send_descriptor(int socket, int descriptor);
UniqueDescriptor receive_descriptor(int socket);
// Returns false on an error. Safe in a signal handler.
bool write_all(int descriptor, std::string_view bytes);

}  // namespace clustermap
