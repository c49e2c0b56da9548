#include <fcntl.h>
#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>

#include "net/descriptor_socket.h"
#include "net/stream_connection.h"

namespace clustermap::net {
namespace {

using Protocol = boost::asio::local::stream_protocol;

// A socket address holds at most 107 bytes, so this one names the socket's directory by an open descriptor.
class SocketAddress {
 public:
  explicit SocketAddress(const std::filesystem::path& path)
      : directory_(open(std::filesystem::absolute(path).parent_path().c_str(), O_PATH | O_CLOEXEC)),
        endpoint_(fmt::format("/proc/self/fd/{}/{}", directory_, path.filename().string())) {}
  SocketAddress(const SocketAddress&) = delete;
  ~SocketAddress() { close(directory_); }

  const Protocol::endpoint& get_endpoint() const { return endpoint_; }

 private:
  int directory_;
  Protocol::endpoint endpoint_;
};

class UnixStream final : public FrameStream<DescriptorSocket> {
 public:
  // An empty `path` means that `socket` is connected.
  UnixStream(Protocol::socket socket, std::filesystem::path path)
      : FrameStream({std::move(socket), /*accepts_descriptors=*/!path.empty()}), path_(std::move(path)) {}

  void send_descriptors(std::span<const int> descriptors) override { get_socket().queue_descriptors(descriptors); }
  std::vector<UniqueDescriptor> take_descriptors(size_t count) override {
    return get_socket().get_received_descriptors().take_descriptors(count);
  }

 private:
  void open_socket() override {
    if (path_.empty()) return finish_opening({});
    get_socket().lowest_layer().async_connect(SocketAddress(path_).get_endpoint(),
                                              make_handler([this] { finish_opening({}); }));
  }

  std::filesystem::path path_;
};

}  // namespace

ConnectionPtr adopt_unix_socket(EventLoop& loop, int descriptor) {
  Protocol::socket socket(loop.get_io_context(), Protocol(), descriptor);
  return std::make_unique<StreamConnection<UnixStream>>(std::in_place, std::move(socket), "");
}

ConnectionPtr connect_unix(EventLoop& loop, const std::filesystem::path& socket_path) {
  return std::make_unique<StreamConnection<UnixStream>>(std::in_place, Protocol::socket(loop.get_io_context()),
                                                        socket_path);
}

std::unique_ptr<Listener> listen_unix(EventLoop& loop, const std::filesystem::path& socket_path,
                                      AcceptHandler handler) try {
  std::filesystem::remove(socket_path);
  Protocol::acceptor acceptor(loop.get_io_context(), SocketAddress(socket_path).get_endpoint());
  acceptor.non_blocking(true);
  return make_listener(loop, acceptor.release(), [&loop, handler = std::move(handler)](int descriptor) {
    handler(adopt_unix_socket(loop, descriptor));
  });
} catch (const boost::system::system_error& error) {
  throw std::runtime_error(fmt::format("cannot listen on {}: {}", socket_path.string(), error.code().message()));
}

}  // namespace clustermap::net
