#include "os/descriptors.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "os/system_call.h"

namespace clustermap {
namespace {

// One byte of data, and control data for one descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  msghdr header{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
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

void send_descriptor(int socket, int descriptor) {
  DescriptorMessage message;
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  control->cmsg_len = CMSG_LEN(sizeof descriptor);
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof descriptor);
  sendmsg(socket, &message.header, MSG_NOSIGNAL | MSG_DONTWAIT);
}

UniqueDescriptor receive_descriptor(int socket) {
  DescriptorMessage message;
  check_system_call(recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC), "recvmsg");
  const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr) throw std::system_error(EBADMSG, std::generic_category(), "recvmsg returned no descriptor");
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
  return UniqueDescriptor(descriptor);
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
