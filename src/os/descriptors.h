#pragma once

#include <sys/types.h>

#include <list>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

// Errors are std::system_error, unless a function returns as a system call does.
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
UniqueDescriptor duplicate_descriptor(int descriptor);
std::vector<int> get_numbers(std::span<const UniqueDescriptor> descriptors);

// The kernel's limit for one message.
inline constexpr size_t kMaxPassedDescriptorCount = 253;

// Passes `descriptors` with the first byte, without blocking. Returns as send(2) does.
ssize_t send_bytes(int socket, std::string_view bytes, std::span<const int> descriptors);

// The descriptors that have arrived on a Unix socket.
class DescriptorQueue {
 public:
  // Takes `flags` and returns as recv(2) does.
  ssize_t receive_bytes(int socket, std::span<char> buffer, int flags = 0);
  // Returns up to `count` descriptors, oldest first.
  std::vector<UniqueDescriptor> take_descriptors(size_t count);
  size_t get_count() const { return descriptors_.size(); }

 private:
  std::list<UniqueDescriptor> descriptors_;
};

// Returns false on an error. Safe in a signal handler.
bool write_all(int descriptor, std::string_view bytes);

}  // namespace clustermap
