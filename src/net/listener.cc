#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>

#include "net/stream_connection.h"

namespace clustermap::net {
namespace {

using boost::asio::ip::tcp;

constexpr std::chrono::milliseconds kAcceptRetryDelay{100};
// The kernel lowers this to net.core.somaxconn.
constexpr int kBacklog = 65535;

class SocketListener final : public Listener {
 public:
  SocketListener(EventLoop& loop, int descriptor, std::function<void(int)> handler)
      : loop_(loop), descriptor_(descriptor), handler_(std::move(handler)), retry_timer_(loop) {
    start_watching();
  }

  ~SocketListener() override {
    watcher_.reset();
    close(descriptor_);
  }

 private:
  void start_watching() {
    watcher_.emplace(loop_, descriptor_, [this, handler = handler_] {
      if (const int socket = accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK); socket >= 0)
        return handler(socket);
      if (errno == EAGAIN || errno == ECONNABORTED) return;
      spdlog::warn("accept_failed error={}", std::generic_category().message(errno));
      watcher_.reset();
      retry_timer_.start_once(kAcceptRetryDelay, [this] { start_watching(); });
    });
  }

  EventLoop& loop_;
  int descriptor_;
  std::function<void(int)> handler_;
  Timer retry_timer_;
  std::optional<ReadWatcher> watcher_;
};

}  // namespace

std::unique_ptr<Listener> make_listener(EventLoop& loop, int descriptor, std::function<void(int)> handler) {
  return std::make_unique<SocketListener>(loop, descriptor, std::move(handler));
}

bool is_listening(const Endpoint& endpoint) {
  boost::asio::io_context io_context;
  boost::system::error_code error;
  tcp::socket socket(io_context);
  // A listener on "::" accepts IPv4, also without IPv6 in the kernel.
  const std::string host = endpoint.host == "::" ? "127.0.0.1" : endpoint.host;
  const auto addresses = tcp::resolver(io_context).resolve(host, std::to_string(endpoint.port), error);
  return !error && !socket.connect(*addresses.begin(), error);
}

int open_tcp_listener(const Endpoint& endpoint, bool share_port) try {
  boost::asio::io_context io_context;
  tcp::endpoint address = *tcp::resolver(io_context).resolve(endpoint.host, std::to_string(endpoint.port)).begin();
  tcp::acceptor acceptor(io_context);
  if (address.address() == boost::asio::ip::address_v6::any()) {
    boost::system::error_code error;
    if (!acceptor.open(tcp::v6(), error)) {
      acceptor.set_option(boost::asio::ip::v6_only(false));
    } else {
      address.address(boost::asio::ip::address_v4::any());  // The kernel was booted without IPv6.
    }
  }
  if (!acceptor.is_open()) acceptor.open(address.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  acceptor.set_option(tcp::no_delay(true));
  const int reuse_port = share_port ? 1 : 0;
  setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &reuse_port, sizeof reuse_port);
  acceptor.non_blocking(true);
  acceptor.bind(address);
  acceptor.listen(kBacklog);
  return acceptor.release();
} catch (const boost::system::system_error& error) {
  throw std::runtime_error(fmt::format("cannot listen on {}: {}", format_endpoint(endpoint), error.code().message()));
}

}  // namespace clustermap::net
