#include "clustermap-sim/api_client.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

namespace clustermap::sim {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;

constexpr TimeNs kMillisecond = 1'000'000;
constexpr TimeNs kMinAttemptTimeout = 2000 * kMillisecond;
constexpr TimeNs kFailoverTimeout = 3000 * kMillisecond;
constexpr TimeNs kMinAvoidanceInterval = 200 * kMillisecond;
constexpr TimeNs kMaxRetryDelay = 500 * kMillisecond;
constexpr TimeNs kProbeInterval = 100 * kMillisecond;
constexpr TimeNs kMinProbeTimeout = 150 * kMillisecond;
constexpr int kProbeTimeoutHandshakes = 3;
constexpr TimeNs kSilenceAvoidanceInterval = 5000 * kMillisecond;
constexpr size_t kMaxLeaderRequestCount = 32;
constexpr double kMaxRetryTokens = 100;
constexpr double kRetryTokensPerResponse = 0.1;
constexpr std::string_view kThrottledCode = "throttled";

// Returns 0 if the header is absent.
uint32_t parse_member_id(std::string_view text) {
  uint32_t id = 0;
  std::from_chars(text.begin(), text.end(), id);
  return id;
}

Outcome parse_outcome(const http::response<http::string_body>& response) {
  const auto answer = nlohmann::json::parse(response.body());
  const auto* const name = std::ranges::find(kStatusNames, answer.at("status").get<std::string>());
  if (name == kStatusNames.end()) throw std::runtime_error("undefined status in " + response.body());
  Outcome outcome{.status = static_cast<CommandStatus>(name - kStatusNames.begin()),
                  .log_index = answer.value("log_index", CommandIndex{0}),
                  .epoch = answer.value("epoch", EpochNumber{0})};
  if (const auto error = answer.find("error"); error != answer.end()) {
    outcome.error_code = error->value("code", "");
    outcome.error_message = error->value("message", "");
  }
  if (response.result() == http::status::too_many_requests) outcome.error_code = kThrottledCode;
  outcome.is_unavailable =
      response.result_int() >= 503 || outcome.error_code == kThrottledCode || outcome.error_code == "timeout";
  return outcome;
}

}  // namespace

struct ApiClient::Connection {
  Connection(asio::io_context& io_context, SSL* session) : stream(io_context, session) {}

  asio::ssl::stream<boost::beast::tcp_stream> stream;
  boost::beast::flat_buffer input;
  bool is_connected = false;
  bool is_abandoned = false;
};

ApiClient::ApiClient(asio::io_context& io_context, const ClusterAccess& access, TimeNs resolution_timeout)
    : io_context_(io_context),
      tls_context_({.ca_file = access.config.ca_file}, net::TlsContext::Mode::kVerifyPeer),
      token_(access.token),
      resolution_timeout_(resolution_timeout),
      retry_tokens_(kMaxRetryTokens) {
  for (const net::Endpoint& member : access.config.members)
    members_.push_back({.endpoint = net::get_https_endpoint(member)});
}

ApiClient::~ApiClient() = default;

asio::awaitable<void> ApiClient::open_idle_connection() {
  Member& member = choose_next_member();
  try {
    auto connection = std::make_unique<Connection>(io_context_, SSL_new(tls_context_.get_current()));
    co_await open_connection(member, *connection, kMinAttemptTimeout);
    member.idle_connections.push_back(std::move(connection));
  } catch (const boost::system::system_error&) {
    member.avoided_until = get_time_ns() + kMinAvoidanceInterval;
  }
}

asio::awaitable<Outcome> ApiClient::submit_command(const Command& command) {
  const TimeNs start_time = get_time_ns();
  bool may_be_in_log = false;
  uint32_t member_mask = 0;
  for (TimeNs elapsed_time = 0;;) {
    Member& member = choose_member();
    Outcome outcome = co_await send_attempt(member, command, kMinAttemptTimeout + elapsed_time);
    outcome.member_mask = member_mask |= 1U << (&member - members_.data()) % 32;
    if (!outcome.is_unavailable || outcome.status == CommandStatus::kRejected) co_return outcome;
    may_be_in_log = may_be_in_log || outcome.status == CommandStatus::kUnknown;
    elapsed_time = get_time_ns() - start_time;
    if (!may_be_in_log && (outcome.error_code == kThrottledCode || elapsed_time >= kFailoverTimeout)) co_return outcome;
    if (may_be_in_log && elapsed_time >= resolution_timeout_) {
      outcome.status = CommandStatus::kUnknown;
      co_return outcome;
    }
    const std::chrono::nanoseconds delay(std::clamp(elapsed_time / 4, kMillisecond, kMaxRetryDelay));
    co_await asio::steady_timer(io_context_, delay).async_wait(use_awaitable);
  }
}

ApiClient::Member& ApiClient::choose_next_member() {
  const TimeNs now = get_time_ns();
  for (size_t skipped_count = 0;; ++skipped_count) {
    Member& member = members_[next_member_index_++ % members_.size()];
    if (member.avoided_until <= now || skipped_count == members_.size()) return member;
  }
}

ApiClient::Member& ApiClient::choose_member() {
  const auto leader = std::ranges::find(members_, leader_id_, &Member::id);
  const bool is_usable = leader_id_ != 0 && leader != members_.end() && leader->avoided_until <= get_time_ns();
  return is_usable && leader->busy_connections.size() < kMaxLeaderRequestCount ? *leader : choose_next_member();
}

std::unique_ptr<ApiClient::Connection> ApiClient::take_connection(Member& member) {
  if (member.idle_connections.empty()) {
    return std::make_unique<Connection>(io_context_, SSL_new(tls_context_.get_current()));
  }
  std::unique_ptr<Connection> connection = std::move(member.idle_connections.back());
  member.idle_connections.pop_back();
  return connection;
}

asio::awaitable<void> ApiClient::open_connection(Member& member, Connection& connection, TimeNs timeout) {
  asio::ip::tcp::resolver resolver(io_context_);
  const auto addresses =
      co_await resolver.async_resolve(member.endpoint.host, std::to_string(member.endpoint.port), use_awaitable);
  net::require_peer_host(connection.stream.native_handle(), member.endpoint.host);
  auto& transport = connection.stream.next_layer();
  transport.expires_after(std::chrono::nanoseconds(timeout));
  co_await transport.async_connect(addresses, use_awaitable);
  transport.socket().set_option(asio::ip::tcp::no_delay(true));
  const TimeNs start_time = get_time_ns();
  co_await connection.stream.async_handshake(asio::ssl::stream_base::client, use_awaitable);
  member.handshake_duration = get_time_ns() - start_time;
  connection.is_connected = true;
}

asio::awaitable<ApiClient::Response> ApiClient::send_request(Member& member, Connection& connection,
                                                             std::string request, TimeNs timeout) {
  if (!connection.is_connected) co_await open_connection(member, connection, timeout);
  connection.stream.next_layer().expires_after(std::chrono::nanoseconds(timeout));
  co_await asio::async_write(connection.stream, asio::buffer(request), use_awaitable);
  Response response;
  co_await http::async_read(connection.stream, connection.input, response, use_awaitable);
  member.last_response_time = get_time_ns();
  member.id = parse_member_id(response["Clustermap-Member"]);
  leader_id_ = parse_member_id(response["Clustermap-Leader"]);
  // The leader's gateway names no leader once its own replica is silent.
  if (std::exchange(member.is_leader, leader_id_ != 0 && leader_id_ == member.id) && leader_id_ == 0)
    abandon_attempts(member, &connection);
  co_return response;
}

asio::awaitable<Outcome> ApiClient::send_attempt(Member& member, const Command& command, TimeNs timeout) {
  const TimeNs start_time = get_time_ns();
  Outcome outcome{.is_unavailable = true, .error_code = "unreachable"};
  std::unique_ptr<Connection> connection = take_connection(member);
  member.busy_connections.push_back(connection.get());
  if (!std::exchange(member.is_watched, true)) asio::co_spawn(io_context_, watch_member(member), asio::detached);
  bool is_reusable = false;
  try {
    // One buffer, so that the request is one TLS record and one system call.
    std::string request = fmt::format(
        "POST /v1/commands HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\nIdempotency-Key: {}\r\n"
        "Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{}",
        net::format_endpoint(member.endpoint), token_, command.request_id, command.body.size(), command.body);
    const Response response = co_await send_request(member, *connection, std::move(request), timeout);
    outcome = parse_outcome(response);
    is_reusable = response.keep_alive() && !connection->is_abandoned;
    retry_tokens_ = std::min(kMaxRetryTokens, retry_tokens_ + kRetryTokensPerResponse);
  } catch (const boost::system::system_error& error) {
    outcome.status = connection->is_connected ? CommandStatus::kUnknown : CommandStatus::kRefused;
    outcome.error_message = fmt::format("{}: {}", net::format_endpoint(member.endpoint), error.code().message());
    member.idle_connections.clear();
  }
  std::erase(member.busy_connections, connection.get());
  if (is_reusable) member.idle_connections.push_back(std::move(connection));
  if (outcome.is_unavailable && outcome.error_code != kThrottledCode) {
    const TimeNs now = get_time_ns();
    member.avoided_until = std::max({member.avoided_until, now + kMinAvoidanceInterval, now + 2 * (now - start_time)});
  }
  co_return outcome;
}

void ApiClient::abandon_attempts(Member& member, const Connection* answered_connection) {
  member.avoided_until = get_time_ns() + kSilenceAvoidanceInterval;
  for (Connection* connection : member.busy_connections) {
    if (connection == answered_connection || retry_tokens_ < 1 || std::exchange(connection->is_abandoned, true))
      continue;
    --retry_tokens_;
    connection->stream.next_layer().close();
  }
}

asio::awaitable<void> ApiClient::watch_member(Member& member) {
  asio::steady_timer timer(io_context_);
  for (TimeNs check_time = get_time_ns(); !member.busy_connections.empty();) {
    timer.expires_after(std::chrono::nanoseconds(check_time + kProbeInterval - get_time_ns()));
    co_await timer.async_wait(use_awaitable);
    const bool has_responded = member.last_response_time > check_time;
    check_time = has_responded ? member.last_response_time : get_time_ns();
    if (!has_responded && !member.busy_connections.empty() && co_await is_silent(member)) {
      abandon_attempts(member, nullptr);
    }
  }
  member.is_watched = false;
}

asio::awaitable<bool> ApiClient::is_silent(Member& member) {
  const TimeNs start_time = get_time_ns();
  bool has_timed_out = false;
  try {
    std::unique_ptr<Connection> connection = take_connection(member);
    const Response response = co_await send_request(
        member, *connection,
        fmt::format("GET /livez HTTP/1.1\r\nHost: {}\r\n\r\n", net::format_endpoint(member.endpoint)),
        std::max(kMinProbeTimeout, kProbeTimeoutHandshakes * member.handshake_duration));
    if (response.keep_alive()) member.idle_connections.push_back(std::move(connection));
  } catch (const boost::system::system_error& error) {
    has_timed_out = error.code() == boost::beast::error::timeout;
  }
  co_return has_timed_out&& member.last_response_time < start_time;
}

}  // namespace clustermap::sim
