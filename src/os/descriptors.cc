#include "os/descriptors.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "os/system_call.h"

namespace clustermap {
namespace {

struct DescriptorBuffer {
  alignas(cmsghdr) char bytes[CMSG_SPACE(kMaxPassedDescriptorCount * sizeof(int))];
};

}  // namespace

UniqueDescriptor::~UniqueDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

SocketPair create_socket_pair() {
  int descriptors[2];
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors), "socketpair");
  return {UniqueDescriptor(descriptors[0]), UniqueDescriptor(descriptors[1])};
}

UniqueDescriptor duplicate_descriptor(int descriptor) {
  return UniqueDescriptor(check_system_call(fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "F_DUPFD_CLOEXEC"));
}

std::vector<int> get_numbers(std::span<const UniqueDescriptor> descriptors) {
  std::vector<int> numbers;
  for (const UniqueDescriptor& descriptor : descriptors) numbers.push_back(descriptor.get());
  return numbers;
}

ssize_t send_bytes(int socket, std::string_view bytes, std::span<const int> descriptors) {
  DescriptorBuffer control;
  iovec data{const_cast<char*>(bytes.data()), bytes.size()};
  msghdr header{.msg_iov = &data, .msg_iovlen = 1};
  if (!descriptors.empty()) {
    if (descriptors.size() > kMaxPassedDescriptorCount) {
      throw std::length_error(fmt::format("a message cannot carry {} descriptors", descriptors.size()));
    }
    control = {};
    header.msg_control = control.bytes;
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* entry = CMSG_FIRSTHDR(&header);
    entry->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    entry->cmsg_level = SOL_SOCKET;
    entry->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(entry), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(socket, &header, MSG_NOSIGNAL | MSG_DONTWAIT);
}

ssize_t DescriptorQueue::receive_bytes(int socket, std::span<char> buffer, int flags) {
  DescriptorBuffer control;
  iovec data{buffer.data(), buffer.size()};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.bytes, .msg_controllen = sizeof control.bytes};
  const ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket, &header, flags | MSG_CMSG_CLOEXEC));
  if (size < 0) return size;
  for (cmsghdr* entry = CMSG_FIRSTHDR(&header); entry != nullptr; entry = CMSG_NXTHDR(&header, entry)) {
    if (entry->cmsg_type != SCM_RIGHTS) continue;
    for (size_t offset = 0; offset < entry->cmsg_len - CMSG_LEN(0); offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(entry) + offset, sizeof descriptor);
      descriptors_.emplace_back(descriptor);
    }
  }
  // The kernel has dropped descriptors, so later ones would be taken for them.
  if ((header.msg_flags & MSG_CTRUNC) == 0) return size;
  errno = EMFILE;
  return -1;
}

std::vector<UniqueDescriptor> DescriptorQueue::take_descriptors(size_t count) {
  std::vector<UniqueDescriptor> descriptors;
  for (; descriptors.size() < count && !descriptors_.empty(); descriptors_.pop_front()) {
    descriptors.push_back(std::move(descriptors_.front()));
  }
  return descriptors;
}

bool write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (size < 0) return false;
    bytes.remove_prefix(size);
  }
  return true;
}

}  // namespace clustermap
