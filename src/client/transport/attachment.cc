#include "client/transport/attachment.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>

#include "base/backoff.h"
#include "base/features.h"
#include "client/index/code_hash.h"
#include "feed/notice_age.h"
#include "map/keys.h"
#include "os/files.h"
#include "os/resource_error.h"
#include "protocol/agent_handshake.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kRetryDelay{10ms, 1s};
// An agent that has lost its relay decides an admission once its map is stale.
constexpr feed::Duration kHandshakeTimeout = feed::kMaxFreshAge + 2s;
// An agent is pinged only while its store's confirmation has `suspect_age`.
struct PingTiming {
  feed::Duration suspect_age;
  feed::Duration timeout;
};
constexpr PingTiming kPingTiming{feed::kMaxFreshAge, 2s};
// An agent renews its confirmation at an age of 1.25 s, and peers report a daemon that lags for 3 s.
constexpr PingTiming kEarlyPingTiming{1500ms, 700ms};
// A slower exchange of clock readings is repeated, because the store would look older than it is.
constexpr feed::Duration kMaxClockError = 50ms;

// Before it is authenticated, the peer cannot deny the subscriber.
Error decode_refusal(const pb::AttachmentEvent& event) {
  const auto& reason = event.has_suspension() ? event.suspension() : event.disconnect();
  return {reason.code() == ErrorCode::kLimitExceeded ? ErrorCode::kLimitExceeded : ErrorCode::kUnavailable,
          fmt::format("refused with {:?}", reason.message())};
}

}  // namespace

std::filesystem::path get_agent_socket_path(std::string_view cluster_id) {
  const char* path = secure_getenv("CLUSTERMAP_AGENT_SOCKET");
  return path != nullptr && *path != '\0' ? path : fmt::format("/run/clustermap/{}.sock", cluster_id);
}

void write_agent_host(const std::filesystem::path& socket_path, std::string_view host) {
  // Subscribers run as other users, whatever the agent's umask.
  const auto write_host = [host](const os::File& file) {
    file.check_result(fchmod(file.get_descriptor(), 0644), "chmod");
    file.write_all(host);
  };
  if (read_agent_host(socket_path) != host) os::replace_file(socket_path.string() + ".host", write_host);
}

std::string read_agent_host(const std::filesystem::path& socket_path) try {
  std::string host = socket_path.empty() ? "" : os::read_file(socket_path.string() + ".host");
  return map::is_valid_name(host) ? host : "";
} catch (const std::system_error& error) {
  if (os::is_resource_error(error)) throw;
  return "";
}

Attachment::Attachment(net::Poller& poller, const ClientConfig& config, AttachmentOptions options,
                       AttachmentListener& listener)
    : poller_(poller),
      cluster_id_(config.cluster_id),
      ca_file_(config.ca_file),
      options_(std::move(options)),
      listener_(listener),
      key_(options_.private_key),
      timer_(poller) {
  start_timer({}, [this] { connect_to_agent(); });
}

feed::TimePoint Attachment::get_confirmation_time() const {
  const feed::TimePoint time = is_connected() ? listener_.get_store_confirmation_time() : feed::kNeverConfirmed;
  return time == feed::kNeverConfirmed ? time : time + get_clock_offset();
}

uint64_t Attachment::get_agent_id() const {
  uint64_t agent_id = 0;
  link_.claims.public_key.copy(reinterpret_cast<char*>(&agent_id), sizeof(agent_id));
  return agent_id | 1;
}

void Attachment::set_epoch_notifications(bool is_enabled) {
  wants_notifications_ = is_enabled;
  send_pending_requests();
}

void Attachment::request_history(const pb::HistoryQuery& query) {
  if (!link_.requested_queries.contains(query)) unsent_queries_.insert(query);
  send_pending_requests();
}

void Attachment::request_namespaces() {
  pb::AttachmentRequest request;
  request.set_get_namespaces(true);
  if (is_connected() && !agent_rejects_namespaces_)
    link_.has_requested_namespaces |= socket_->try_send_message(request);
}

void Attachment::send_notice(const pb::DaemonNotice& notice) {
  if (!is_connected()) return;
  pb::AttachmentRequest request;
  *request.mutable_notice() = notice;
  // Until the first ping is answered, the offset is unknown and the agent dates the notice.
  if (link_.clock_offset != feed::Duration::min())
    request.mutable_notice()->set_origin_time_ns(feed::encode_clock_reading(os::BootClock::now() - link_.clock_offset));
  socket_->try_send_message(request);
}

void Attachment::connect_to_agent() {
  Result<net::LocalConnection> connection = net::connect_local_socket(options_.socket_path);
  if (!connection) return handle_close(connection.error());
  link_ = {.socket_id = connection->socket_id,
           .challenge = net::generate_challenge(),
           .connect_time = os::BootClock::now(),
           .clock_request_time = os::BootClock::now()};
  close_on_fork_.emplace(connection->descriptor.get());
  socket_.emplace(poller_, std::move(connection->descriptor), net::LocalSocket::Limits{kMaxFrameBytes, true},
                  static_cast<net::LocalSocket::Owner&>(*this));
  pb::AttachmentRequest request;
  request.mutable_opening()->set_protocol_version(kAgentProtocolVersion);
  request.mutable_opening()->set_challenge(link_.challenge);
  socket_->try_send_message(request);
  start_timer(kHandshakeTimeout, [this] { check_handshake(); });
}

// Unread input shows that this process was paused, not the agent.
void Attachment::check_handshake() {
  if (!socket_->has_input()) return handle_close({ErrorCode::kTimeout, "the handshake timed out"});
  start_timer(kHandshakeTimeout, [this] { handle_close({ErrorCode::kTimeout, "the handshake timed out"}); });
}

Status Attachment::handle_frame(std::string_view payload) {
  pb::AttachmentEvent event;
  if (!parse_message(payload, event)) return Error{ErrorCode::kMalformed, "a frame is not an AttachmentEvent"};
  if (!link_.challenge.empty()) {
    if (event.has_greeting()) return handle_greeting(event.greeting());
    const Error refusal = decode_refusal(event);
    if (!event.has_suspension() || std::exchange(link_.is_suspended, true)) return refusal;
    // The agent ends the wait first, with its reason.
    start_timer(2 * kHandshakeTimeout, [this] { check_handshake(); });
    report_disconnect(refusal);
    return {};
  }
  if (event.has_disconnect()) {
    disconnect_epoch_ = event.disconnect().epoch();
    return Error{parse_error_code(event.disconnect().code()), event.disconnect().message()};
  }
  if (event.has_generation()) return handle_generation(event.generation());
  if (!is_connected()) return {};
  if (event.has_epoch()) {
    return listener_.handle_epoch(event.epoch().roots(), event.epoch().has_delta() ? &event.epoch().delta() : nullptr);
  }
  if (event.has_indexed_epochs() && event.indexed_epochs().code_hash() == get_code_hash()) {
    link_.indexed_epochs = {event.indexed_epochs().first(), event.indexed_epochs().last()};
  }
  if (event.has_generation_ready()) {
    link_.needs_generation_request = true;
    send_pending_requests();
  }
  if (event.has_credential()) link_.credential = event.credential();
  if (event.has_revocations()) listener_.handle_revocations(event.revocations());
  if (event.has_namespaces()) listener_.handle_namespaces(event.namespaces());
  if (event.has_history_page()) handle_history_page(event.history_page());
  if (event.has_beacon_request()) {
    pb::DaemonNotice notice;
    notice.set_beacon(true);
    send_notice(notice);
  }
  if (event.has_clock_ns()) handle_clock(event.clock_ns());
  if (event.has_clock_ns() || event.has_staleness_changed()) listener_.handle_store_change();
  return {};
}

// The socket is shut down first, which a barrier relies on; see Dispatcher::report_held_epoch().
void Attachment::handle_close(const Error& error) {
  if (socket_) socket_->shut_down();
  if (socket_ && os::BootClock::now() >= link_.connect_time + kRetryDelay.maximum) failure_count_ = 0;
  close_on_fork_.reset();
  socket_.reset();
  agent_rejects_namespaces_ = link_.has_requested_namespaces && error.code == ErrorCode::kMalformed;
  unsent_queries_.merge(link_.requested_queries);
  link_ = {};
  const feed::Duration max_delay = kRetryDelay.get_delay(failure_count_);
  if (max_delay < kRetryDelay.maximum) ++failure_count_;
  std::minstd_rand random_engine(os::BootClock::now().time_since_epoch().count());
  const feed::Duration delay(std::uniform_int_distribution(max_delay.count() / 2, max_delay.count())(random_engine));
  start_timer(delay, [this] { connect_to_agent(); });
  report_disconnect(error);
}

void Attachment::report_disconnect(const Error& error) {
  const Error reason{error.code, fmt::format("agent {}: {}", options_.socket_path.string(), error.message)};
  std::error_code ignored;
  const bool has_socket =
      std::filesystem::status(options_.socket_path, ignored).type() != std::filesystem::file_type::not_found;
  error_ = has_socket ? reason.message : "";
  listener_.handle_disconnect(reason);
}

Status Attachment::handle_greeting(const pb::AttachmentEvent::Greeting& greeting) {
  start_timer(kHandshakeTimeout, [this] { check_handshake(); });
  handle_clock(greeting.clock_ns());
  if (greeting.protocol_version() != kAgentProtocolVersion) {
    return Error{ErrorCode::kUnsupportedVersion,
                 fmt::format("protocol_version is {}, but this library supports only {}", greeting.protocol_version(),
                             kAgentProtocolVersion)};
  }
  const AttachmentListener::HeldEpoch held = listener_.get_held_epoch();
  link_.credential = greeting.credential();
  if (Status status = verify_credential(); !status) return status;
  const std::string message = make_agent_greeting_message(link_.challenge, greeting.challenge(), link_.socket_id);
  if (greeting.challenge().size() != kAgentChallengeBytes ||
      !net::verify_signature(link_.claims.public_key, message, greeting.signature())) {
    return Error{ErrorCode::kTlsError, "the greeting is not signed for this socket by the key in its credential"};
  }
  link_.challenge.clear();

  pb::AttachmentRequest::Hello hello;
  hello.set_requests_generations(true);
  hello.set_source_address(options_.source_address);
  hello.set_reads_split_buckets(true);
  pb::SubscriberHello& subscriber = *hello.mutable_subscriber();
  subscriber.set_cluster_id(cluster_id_);
  if (options_.daemon_id) {
    subscriber.set_daemon_id(*options_.daemon_id);
    subscriber.set_answers_beacon_requests(true);
  } else {
    subscriber.set_client_name(options_.client_name);
  }
  subscriber.set_instance_id(options_.instance_id);
  subscriber.set_public_key(key_.get_public_key());
  subscriber.set_sections(options_.sections);
  subscriber.set_features(kSupportedFeatures);
  subscriber.set_epoch(held.epoch);
  subscriber.set_hash(held.hash);
  subscriber.set_has_reliable_mark(held.is_reliable);
  pb::AttachmentRequest request;
  pb::SignedHello& signed_hello = *request.mutable_signed_hello();
  signed_hello.set_hello(hello.SerializeAsString());
  signed_hello.set_signature(
      key_.sign_message(make_attachment_hello_message(greeting.challenge(), link_.socket_id, signed_hello.hello())));
  socket_->try_send_message(request);
  return {};
}

// The expiry is never waived, because it is all that ends the authority of a removed agent's key.
Status Attachment::verify_credential() {
  Result<net::AgentClaims> claims = net::verify_agent_credential(
      link_.credential, ca_file_, cluster_id_, listener_.get_held_epoch().records, net::get_unix_time_ms());
  if (!claims) return claims.error();
  if (is_connected() && claims->public_key != link_.claims.public_key) {
    return Error{ErrorCode::kTlsError, "its renewed credential is for another key"};
  }
  link_.claims = *std::move(claims);
  return {};
}

Status Attachment::handle_generation(const pb::AttachmentEvent::Generation& generation) {
  std::vector<UniqueDescriptor> descriptors = socket_->take_descriptors(generation.descriptor_count());
  if (descriptors.size() < generation.descriptor_count()) {
    return Error{ErrorCode::kIoError,
                 fmt::format("received {} of {} descriptors; the process may have reached its limit",
                             descriptors.size(), generation.descriptor_count())};
  }
  if (Status status = listener_.handle_generation(std::move(descriptors), generation.sections()); !status)
    return status;
  link_.needs_generation_answer = true;
  error_.clear();
  if (std::exchange(link_.is_admitted, true)) {
    send_pending_requests();
  } else {
    check_agent();
  }
  return {};
}

// The agent read its clock between the request and now.
void Attachment::handle_clock(int64_t agent_clock_ns) {
  if (!link_.clock_request_time) return;
  const feed::TimePoint request_time = *std::exchange(link_.clock_request_time, std::nullopt);
  link_.clock_offset = std::max(link_.clock_offset, request_time.time_since_epoch() - feed::Duration(agent_clock_ns));
  link_.clock_error = std::min(link_.clock_error, os::BootClock::now() - request_time);
}

void Attachment::handle_history_page(const pb::HistoryPage& page) {
  if (link_.requested_queries.erase(page.query()) == 0) return;
  send_pending_requests();
  listener_.handle_history_page(page);
}

// Runs when the store would reach `suspect_age`. An agent that answers pings is kept, so a loss of quorum moves no
// subscriber.
void Attachment::check_agent() {
  const feed::TimePoint now = os::BootClock::now();
  const feed::TimePoint confirmation_time = get_confirmation_time();
  if (link_.claims.expires_at_ms <= net::get_unix_time_ms()) {
    if (const Status status = verify_credential(); !status) return handle_close(status.error());
  }
  const PingTiming& timing = options_.leaves_hung_agent_early ? kEarlyPingTiming : kPingTiming;
  const bool is_suspect = confirmation_time <= now - timing.suspect_age;
  const bool has_unanswered_ping = link_.clock_request_time.has_value();
  if (is_suspect && has_unanswered_ping && !socket_->has_input()) {
    return handle_close({ErrorCode::kTimeout, "its store is not being confirmed, and it does not answer"});
  }
  if (!has_unanswered_ping && (is_suspect || link_.clock_error > kMaxClockError)) {
    link_.clock_request_time = now;
    link_.needs_ping = true;
  }
  send_pending_requests();
  const bool is_waiting = is_suspect || link_.clock_request_time;
  start_timer(is_waiting ? timing.timeout : std::min(confirmation_time, now) + timing.suspect_age - now, [this] {
    failure_count_ = 0;
    check_agent();
  });
  listener_.handle_store_change();
}

void Attachment::send_pending_requests() {
  if (!is_connected()) return;
  pb::AttachmentRequest request;
  if (link_.needs_generation_answer) {
    request.set_generation_mapped(true);
    link_.needs_generation_answer = !socket_->try_send_message(request);
  }
  if (link_.needs_generation_request) {
    request.set_get_generation(true);
    link_.needs_generation_request = !socket_->try_send_message(request);
  }
  if (link_.needs_ping) {
    request.set_ping(true);
    link_.needs_ping = !socket_->try_send_message(request);
  }
  if (link_.has_notifications != wants_notifications_) {
    request.set_epoch_notifications(wants_notifications_);
    if (socket_->try_send_message(request)) link_.has_notifications = wants_notifications_;
  }
  while (!unsent_queries_.empty() && link_.requested_queries.size() < kMaxUnansweredPastEpochs) {
    *request.mutable_get_history() = *unsent_queries_.begin();
    if (!socket_->try_send_message(request)) return;
    link_.requested_queries.insert(unsent_queries_.extract(unsent_queries_.begin()));
  }
}

void Attachment::start_timer(feed::Duration delay, net::Callback callback) {
  timer_.start_at(net::Clock::now() + delay, std::move(callback));
}

}  // namespace clustermap::client
