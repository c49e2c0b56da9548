#include "net/local_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include "os/files.h"

namespace clustermap::net {
namespace {

// Bounds the work for one peer before the others are served.
constexpr size_t kReadBytes = 16 << 10;

// A path through /proc refers to exactly the opened file, and is short enough for an address.
sockaddr_un make_address(const os::File& file, std::string_view suffix) {
  const std::string path = fmt::format("/proc/self/fd/{}{}", file.get_descriptor(), suffix);
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) {
    throw std::system_error(ENAMETOOLONG, std::generic_category(), std::string(suffix));
  }
  path.copy(address.sun_path, path.size());
  return address;
}

std::string get_socket_id(const os::File& file) {
  struct stat status{};
  file.check_result(fstat(file.get_descriptor(), &status), "cannot inspect ");
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

UniqueDescriptor create_socket(const os::File& file) {
  return UniqueDescriptor(static_cast<int>(file.check_result(
      socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot create a socket for ")));
}

bool has_events(const UniqueDescriptor& descriptor, short events) {
  pollfd request{descriptor.get(), events, 0};
  return poll(&request, 1, 0) != 0;
}

}  // namespace

LocalSocket::LocalSocket(Poller& poller, UniqueDescriptor descriptor, Limits limits, Owner& owner)
    : poller_(poller),
      descriptor_(std::move(descriptor)),
      owner_(owner),
      accepts_descriptors_(limits.accepts_descriptors),
      decoder_(limits.max_payload_bytes) {
  watch_socket(false);
}

LocalSocket::~LocalSocket() { poller_.unwatch_descriptor(descriptor_.get()); }

bool LocalSocket::try_send_message(const google::protobuf::MessageLite& message, std::span<const int> descriptors) {
  if (is_blocked_) return false;
  std::string frame;
  append_frame(frame, message);
  const size_t sent_bytes = send_bytes(frame, descriptors);
  if (sent_bytes == frame.size()) return true;
  watch_socket(true);
  if (sent_bytes == 0) return false;
  output_ = std::move(frame);
  output_offset_ = sent_bytes;
  return true;
}

bool LocalSocket::has_input() const { return has_events(descriptor_, POLLIN); }

bool LocalSocket::is_peer_closed() const { return has_events(descriptor_, POLLRDHUP); }

void LocalSocket::shut_down() const { shutdown(descriptor_.get(), SHUT_RDWR); }

void LocalSocket::watch_socket(bool is_blocked) {
  is_blocked_ = is_blocked;
  poller_.watch_descriptor(descriptor_.get(), is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN, [this] { handle_events(); });
}

void LocalSocket::handle_events() {
  if (const Status status = receive_frames(); !status) return owner_.handle_close(status.error());
  if (!is_blocked_) return;
  if (!output_.empty()) output_offset_ += send_bytes(std::string_view(output_).substr(output_offset_), {});
  if (output_offset_ < output_.size()) return;
  std::string().swap(output_);
  output_offset_ = 0;
  watch_socket(false);
  owner_.handle_writable();
}

Status LocalSocket::receive_frames() {
  char buffer[kReadBytes];
  const ssize_t size = accepts_descriptors_ ? received_descriptors_.receive_bytes(descriptor_.get(), buffer)
                                            : recv(descriptor_.get(), buffer, sizeof buffer, 0);
  if (size < 0 && errno == EAGAIN) return {};
  if (size <= 0) return Error{ErrorCode::kConnectionClosed, "the connection was closed"};
  if (received_descriptors_.get_count() > kMaxPassedDescriptorCount) {
    return Error{ErrorCode::kMalformed, "the peer sent descriptors that no frame announces"};
  }
  for (std::string_view input(buffer, size);;) {
    const auto payload = decoder_.take_frame(input);
    if (!payload) return payload.error();
    if (!*payload) return {};
    if (Status status = owner_.handle_frame(**payload); !status) return status;
  }
}

// After an error it discards `bytes`; the frames that the peer has already sent are read before the close is reported.
size_t LocalSocket::send_bytes(std::string_view bytes, std::span<const int> descriptors) const {
  const ssize_t size = clustermap::send_bytes(descriptor_.get(), bytes, descriptors);
  if (size >= 0) return size;
  if (errno == EAGAIN) return 0;
  shut_down();
  return bytes.size();
}

Result<LocalConnection> connect_local_socket(const std::filesystem::path& path) try {
  const os::File file(path, O_PATH);
  LocalConnection connection{create_socket(file), get_socket_id(file)};
  const sockaddr_un address = make_address(file, "");
  file.check_result(connect(connection.descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "cannot connect to ");
  return connection;
} catch (const std::system_error& error) {
  return Error{ErrorCode::kConnectionFailed, error.what()};
}

LocalConnection listen_on_local_socket(const std::filesystem::path& path) {
  const os::File directory(std::filesystem::absolute(path).parent_path(), O_PATH | O_DIRECTORY);
  if (std::filesystem::is_socket(path)) std::filesystem::remove(path);
  UniqueDescriptor listener = create_socket(directory);
  const sockaddr_un address = make_address(directory, "/" + path.filename().string());
  // The mode is set at creation, because another user could replace the file before a chmod().
  const mode_t previous_mask = umask(0111);
  const int result = bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  umask(previous_mask);
  if (result != 0 || listen(listener.get(), SOMAXCONN) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot listen on " + path.string());
  }
  return {std::move(listener), get_socket_id(os::File(path, O_PATH | O_NOFOLLOW))};
}

}  // namespace clustermap::net
