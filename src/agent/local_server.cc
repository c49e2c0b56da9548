#include "agent/local_server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "feed/session_proof.h"
#include "protocol/agent_handshake.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::agent {
namespace {

using namespace std::chrono_literals;

constexpr auto kHandshakeTimeout = 5s;
constexpr auto kAcceptRetryDelay = 100ms;
constexpr size_t kMaxConnectionCount = 16384;
// A report lists attachments before detachments, so the relay briefly counts more subscribers than there are.
constexpr size_t kMaxAuthenticatedCount = kMaxAgentSessions / 2;
constexpr size_t kMaxConnectionsPerKey = kMaxAuthenticatedCount / 2;
// For the store, the cache and the relays.
constexpr size_t kReservedDescriptorCount = 512;
// With the timeout, this also bounds a user's unauthenticated connections.
const TokenBucket kHandshakeLimit{500, 2000};
constexpr double kRequestsPerSecond = 10'000;

size_t raise_connection_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return std::min(limit.rlim_cur - std::min(kReservedDescriptorCount, limit.rlim_cur / 2), kMaxConnectionCount);
}

std::filesystem::path create_lock_path(const std::filesystem::path& socket_path) {
  // Subscribers run as other users, whatever the agent's umask.
  const mode_t previous_mask = umask(0022);
  std::error_code ignored;  // Opening the lock file reports it.
  std::filesystem::create_directories(socket_path.parent_path(), ignored);
  umask(previous_mask);
  return socket_path.string() + ".lock";
}

net::LocalConnection lock_and_listen(const os::File& lock_file, const std::filesystem::path& socket_path) {
  if (flock(lock_file.get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("another agent listens on {}", socket_path.string()));
  }
  return net::listen_on_local_socket(socket_path);
}

void encode_reason(const Error& reason, pb::RelayEvent::Disconnect& message) {
  message.set_code(get_name(reason.code));
  message.set_message(reason.message);
}

}  // namespace

class LocalServer::Connection final : public net::LocalSocket::Owner {
 public:
  Connection(LocalServer& server, SubscriberId id, UniqueDescriptor descriptor)
      : server_(server),
        id_(id),
        socket_(server.poller_, std::move(descriptor), {.max_payload_bytes = kMaxAttachmentRequestBytes}, *this),
        handshake_timer_(server.poller_) {
    start_handshake_timer();
  }
  Connection(const Connection&) = delete;
  ~Connection() override {
    if (phase_ != Phase::kAuthenticated) return;
    --server_.authenticated_count_;
    if (--server_.identity_counts_.at(public_key_) == 0) server_.identity_counts_.erase(public_key_);
  }

  net::LocalSocket& get_socket() { return socket_; }

  bool is_greeted() const { return phase_ >= Phase::kGreeted; }

  void answer_opening() {
    if (phase_ != Phase::kOpened) return;
    if (server_.suspension_ && !std::exchange(has_suspension_event_, true)) {
      pb::AttachmentEvent event;
      encode_reason(*server_.suspension_, *event.mutable_suspension());
      socket_.try_send_message(event);
    }
    if (!server_.is_serving()) return;
    phase_ = Phase::kGreeted;
    start_handshake_timer();
    opening_time_ = server_.dispatcher_.handle_opening();
    nonce_ = net::generate_challenge();
    const std::string subscriber_challenge =
        std::exchange(challenge_, feed::make_agent_challenge(server_.key_.get_public_key(), nonce_));
    pb::AttachmentEvent event;
    pb::AttachmentEvent::Greeting& greeting = *event.mutable_greeting();
    greeting.set_protocol_version(kAgentProtocolVersion);
    greeting.set_credential(server_.credential_);
    greeting.set_challenge(challenge_);
    greeting.set_signature(server_.key_.sign_message(
        make_agent_greeting_message(subscriber_challenge, challenge_, server_.listener_.socket_id)));
    greeting.set_clock_ns(os::BootClock::now().time_since_epoch().count());
    socket_.try_send_message(event);
  }

  Status handle_frame(std::string_view payload) override {
    pb::AttachmentRequest request;
    if (!parse_message(payload, request)) return Error{ErrorCode::kMalformed, "a frame is not an AttachmentRequest"};
    if (!request_limit_.try_take_tokens(1, net::Clock::now())) {
      return Error{ErrorCode::kOverloaded,
                   fmt::format("a subscriber may send at most {} requests per second", kRequestsPerSecond)};
    }
    if (phase_ == Phase::kAuthenticated) return server_.dispatcher_.handle_request(id_, request);
    if (phase_ == Phase::kAccepted && request.has_opening()) return handle_opening(request.opening());
    if (phase_ == Phase::kGreeted && request.has_signed_hello()) return handle_hello(request.signed_hello());
    return Error{ErrorCode::kMalformed, "expected `opening` and, after the greeting, `signed_hello`"};
  }

  void handle_writable() override { server_.dispatcher_.handle_writable(id_); }

  void handle_close(const Error& error) override {
    server_.dispatcher_.remove_subscriber(id_);
    server_.close_connection(id_, error);
  }

 private:
  enum class Phase { kAccepted, kOpened, kGreeted, kAuthenticated };

  void start_handshake_timer() {
    handshake_timer_.start_at(net::Clock::now() + kHandshakeTimeout, [this] {
      if (phase_ != Phase::kOpened) return handle_close({ErrorCode::kTimeout, "the handshake timed out"});
      handle_close(server_.suspension_.value_or(Error{ErrorCode::kTimeout, "the agent has not reached a relay yet"}));
    });
  }

  Status handle_opening(const pb::AttachmentRequest::Opening& opening) {
    if (opening.protocol_version() < kAgentProtocolVersion) {
      return Error{ErrorCode::kUnsupportedVersion, fmt::format("protocol_version is {}, but this agent needs {}",
                                                               opening.protocol_version(), kAgentProtocolVersion)};
    }
    if (opening.challenge().size() != kAgentChallengeBytes) {
      return Error{ErrorCode::kMalformed,
                   fmt::format("challenge has {} bytes, not {}", opening.challenge().size(), kAgentChallengeBytes)};
    }
    challenge_ = opening.challenge();
    phase_ = Phase::kOpened;
    answer_opening();
    return {};
  }

  Status handle_hello(const pb::SignedHello& signed_hello) {
    Result<Application> application = parse_hello(signed_hello);
    if (!application) return application.error();
    if (server_.authenticated_count_ >= kMaxAuthenticatedCount) {
      return Error{ErrorCode::kOverloaded, fmt::format("the agent has {} subscribers", kMaxAuthenticatedCount)};
    }
    public_key_ = application->reader.identity.public_key;
    size_t& connection_count = server_.identity_counts_[public_key_];
    if (connection_count >= kMaxConnectionsPerKey) {
      return Error{ErrorCode::kOverloaded, fmt::format("this public_key has {} connections", connection_count)};
    }
    ++connection_count;
    ++server_.authenticated_count_;
    phase_ = Phase::kAuthenticated;
    handshake_timer_.cancel();
    server_.dispatcher_.add_subscriber(id_, std::move(*application));
    return {};
  }

  Result<Application> parse_hello(const pb::SignedHello& signed_hello) const {
    pb::AttachmentRequest::Hello message;
    if (!parse_message(signed_hello.hello(), message)) return Error{ErrorCode::kMalformed, "`hello` is not a Hello"};
    const pb::SubscriberHello& hello = message.subscriber();
    if (!hello.has_daemon_id() && !hello.has_client_name()) {
      return Error{ErrorCode::kMalformed, "the hello has neither daemon_id nor client_name"};
    }
    if (const Status status = feed::check_hello(hello, server_.cluster_id_); !status) return status.error();
    if (!message.reads_split_buckets()) {
      return Error{ErrorCode::kUnsupportedVersion, "an agent serves no library of release 0.3 or earlier; upgrade it"};
    }
    const std::string signed_message =
        make_attachment_hello_message(challenge_, server_.listener_.socket_id, signed_hello.hello());
    if (!net::verify_signature(hello.public_key(), signed_message, signed_hello.signature())) {
      return Error{ErrorCode::kUnauthenticated, "signature does not verify with public_key"};
    }
    Application application{.reader = {},
                            .held_epoch = hello.epoch(),
                            .held_hash = hello.hash(),
                            .connected_at_ms = net::get_unix_time_ms(),
                            .opening_time = opening_time_,
                            .has_reliable_mark = hello.has_reliable_mark()};
    application.requests_generations = message.requests_generations();
    feed::decode_identity(hello, application.reader.identity);
    if (hello.has_daemon_id()) {
      pb::SessionProof& proof = application.reader.proof;
      proof.set_nonce(nonce_);
      proof.set_socket_id(server_.listener_.socket_id);
      *proof.mutable_signed_hello() = signed_hello;
    }
    if (hello.sections() != 0) application.reader.requested_sections = hello.sections();
    if (message.source_address().empty()) return application;
    const Result<map::IpAddress> address = map::parse_ip_address(message.source_address());
    if (!address) return Error{ErrorCode::kMalformed, "source_address: " + address.error().message};
    application.reader.identity.address.ip = *address;
    application.reader.has_own_address = true;
    return application;
  }

  LocalServer& server_;
  SubscriberId id_;
  net::LocalSocket socket_;
  net::Poller::Timer handshake_timer_;
  Phase phase_ = Phase::kAccepted;
  bool has_suspension_event_ = false;
  feed::TimePoint opening_time_;
  std::string challenge_;  // The subscriber's until the greeting, and then the agent's.
  std::string nonce_;
  std::string public_key_;
  TokenBucket request_limit_{kRequestsPerSecond, kRequestsPerSecond};
};

LocalServer::LocalServer(net::Poller& poller, Dispatcher& dispatcher, const std::filesystem::path& socket_path,
                         std::string cluster_id, net::SigningKey key)
    : poller_(poller),
      dispatcher_(dispatcher),
      socket_path_(std::filesystem::absolute(socket_path)),
      lock_file_(create_lock_path(socket_path_), O_RDWR | O_CREAT | O_NOFOLLOW, 0600),
      listener_(lock_and_listen(lock_file_, socket_path_)),
      accept_timer_(poller),
      cluster_id_(std::move(cluster_id)),
      key_(std::move(key)),
      max_connection_count_(raise_connection_limit()) {
  watch_listener();
}

LocalServer::~LocalServer() {
  poller_.unwatch_descriptor(listener_.descriptor.get());
  unlink(socket_path_.c_str());
}

void LocalServer::start_service(std::string credential) {
  credential_ = std::move(credential);
  suspension_.reset();
  for (const auto& [id, connection] : connections_) connection->answer_opening();
}

void LocalServer::suspend_service(const Error& reason) {
  credential_.clear();
  suspension_ = reason;
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    Connection& connection = *entry++->second;
    connection.is_greeted() ? connection.handle_close(reason) : connection.answer_opening();
  }
}

bool LocalServer::try_send_event(SubscriberId id, const pb::AttachmentEvent& event, std::span<const int> descriptors) {
  return connections_.at(id)->get_socket().try_send_message(event, descriptors);
}

bool LocalServer::is_peer_closed(SubscriberId id) const { return connections_.at(id)->get_socket().is_peer_closed(); }

// If the socket is full, the subscriber learns the reason from its next attempt.
void LocalServer::close_connection(SubscriberId id, const Error& reason, EpochNumber epoch) {
  if (reason.code != ErrorCode::kConnectionClosed) {
    if (log_limit_.try_take_tokens(1, net::Clock::now())) {
      spdlog::info("subscriber_disconnected code={} reason={}", get_name(reason.code), reason.message);
    }
    pb::AttachmentEvent event;
    encode_reason(reason, *event.mutable_disconnect());
    event.mutable_disconnect()->set_epoch(epoch);
    try_send_event(id, event);
  }
  connections_.erase(id);
}

void LocalServer::watch_listener() {
  poller_.watch_descriptor(listener_.descriptor.get(), EPOLLIN, [this] { accept_connection(); });
}

void LocalServer::accept_connection() {
  const int descriptor = accept4(listener_.descriptor.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor < 0) {
    if (errno == EAGAIN) return;
    poller_.unwatch_descriptor(listener_.descriptor.get());
    return accept_timer_.start_at(net::Clock::now() + kAcceptRetryDelay, [this] { watch_listener(); });
  }
  const Status status = admit_user(descriptor);
  ++last_id_;
  connections_.emplace(last_id_, std::make_unique<Connection>(*this, last_id_, UniqueDescriptor(descriptor)));
  if (!status) close_connection(last_id_, status.error());
}

Status LocalServer::admit_user(int descriptor) {
  if (connections_.size() >= max_connection_count_) {
    return Error{ErrorCode::kOverloaded, fmt::format("the agent has {} connections", connections_.size())};
  }
  ucred peer{};
  socklen_t size = sizeof peer;
  getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  TokenBucket& limit = handshake_limits_.try_emplace(peer.uid, kHandshakeLimit).first->second;
  if (limit.try_take_tokens(1, net::Clock::now())) return {};
  return Error{ErrorCode::kOverloaded, fmt::format("user {} connects too often", peer.uid)};
}

}  // namespace clustermap::agent
