#include "net/connector.h"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <algorithm>
#include <system_error>

namespace clustermap::net {
namespace {

constexpr std::chrono::milliseconds kNextAddressDelay{200};

std::string describe_error(std::string_view call, int error_number) {
  return fmt::format("{}: {}", call, std::system_category().message(error_number));
}

}  // namespace

Connector::Connector()
    : resolver_(poller_, [this](const std::string& host) {
        for (Attempt* attempt : attempts_) {
          if (attempt->endpoint_.host == host) attempt->schedule_advance(Clock::now());
        }
      }) {}

std::unique_ptr<Connector::Attempt> Connector::connect_to(const Endpoint& endpoint, Handler handler,
                                                          std::optional<SocketAddress> source) {
  return std::make_unique<Attempt>(*this, endpoint, std::move(handler), source);
}

Connector::Attempt::Attempt(Connector& connector, Endpoint endpoint, Handler handler,
                            std::optional<SocketAddress> source)
    : connector_(connector),
      endpoint_(std::move(endpoint)),
      handler_(std::move(handler)),
      source_(source),
      timer_(connector.poller_) {
  connector_.resolver_.refresh_host(endpoint_.host);
  connector_.attempts_.insert(this);
  schedule_advance(Clock::now());
}

Connector::Attempt::~Attempt() {
  close_sockets();
  connector_.attempts_.erase(this);
}

void Connector::Attempt::schedule_advance(Clock::time_point time) {
  timer_.start_at(time, [this] { advance_attempt(); });
}

void Connector::Attempt::advance_attempt() {
  auto [addresses, is_pending, lookup_error] = connector_.resolver_.get_resolution(endpoint_.host);
  const bool has_addresses = !addresses.empty();
  std::erase_if(addresses, [&](const SocketAddress& address) {
    return std::ranges::count(tried_addresses_, address) > 0 ||
           (source_ && source_->get_family() != address.get_family());
  });
  const bool is_delay_over = Clock::now() >= next_start_time_;
  if (!addresses.empty()) {
    if (!sockets_.empty() && !is_delay_over) return schedule_advance(next_start_time_);
    const bool rotates = tried_addresses_.empty() && addresses.size() > 1;
    start_socket(addresses[rotates ? connector_.attempt_counts_[format_endpoint(endpoint_)]++ % addresses.size() : 0]);
    return schedule_advance(sockets_.empty() ? Clock::now() : next_start_time_);
  }
  if (!sockets_.empty() || (is_pending && tried_addresses_.empty())) return;
  // A lookup that is about to return another address gets a short time; one that times out must not delay the failure.
  if (is_pending && !is_delay_over) return schedule_advance(next_start_time_);
  if (tried_addresses_.empty()) {
    last_error_ = has_addresses ? fmt::format("'{}' has no address in the family of the source address {}",
                                              endpoint_.host, source_->format_host())
                                : fmt::format("cannot resolve '{}': {}", endpoint_.host, lookup_error);
  }
  finish_attempt(Error{ErrorCode::kConnectionFailed, last_error_});
}

void Connector::Attempt::start_socket(SocketAddress target) {
  tried_addresses_.push_back(target);
  next_start_time_ = Clock::now() + kNextAddressDelay;
  target.set_port(endpoint_.port);
  const auto record_error = [this](std::string_view call) { last_error_ = describe_error(call, errno); };
  UniqueDescriptor descriptor(socket(target.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (descriptor.get() < 0) return record_error("socket");
  if (source_) {
    // The port is then chosen by connect(), and needs to be unique only per target.
    const int enabled = 1;
    setsockopt(descriptor.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof enabled);
    if (bind(descriptor.get(), source_->get_pointer(), source_->get_size()) != 0) return record_error("bind");
  }
  if (connect(descriptor.get(), target.get_pointer(), target.get_size()) != 0 && errno != EINPROGRESS) {
    return record_error("connect");
  }
  const auto position = sockets_.insert(sockets_.end(), std::move(descriptor));
  connector_.poller_.watch_descriptor(position->get(), EPOLLOUT, [this, position] { handle_socket(position); });
}

void Connector::Attempt::handle_socket(std::list<UniqueDescriptor>::iterator socket) {
  connector_.poller_.unwatch_descriptor(socket->get());
  UniqueDescriptor descriptor(socket->release());
  sockets_.erase(socket);
  int error_number = 0;
  socklen_t size = sizeof error_number;
  getsockopt(descriptor.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number == 0) return finish_attempt(descriptor.release());
  last_error_ = describe_error("connect", error_number);
  advance_attempt();
}

void Connector::Attempt::close_sockets() {
  for (const UniqueDescriptor& socket : sockets_) connector_.poller_.unwatch_descriptor(socket.get());
  sockets_.clear();
}

void Connector::Attempt::finish_attempt(Result<int> descriptor) {
  timer_.cancel();
  close_sockets();
  connector_.attempts_.erase(this);
  Handler{std::move(handler_)}(std::move(descriptor));
}

}  // namespace clustermap::net
