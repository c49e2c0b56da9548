#include "client/session.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/backoff.h"
#include "client/session_link.h"
#include "client/session_notices.h"
#include "net/ed25519.h"
#include "protocol/framing.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;
using Duration = net::Clock::duration;
using TimePoint = net::Clock::time_point;

constexpr size_t kMaxPastEpochRequests = 64;
// A relay sends a frame at least every 2 s.
constexpr Duration kSilenceTimeout = 5s;
constexpr Duration kNoticeInterval = 1s;
// Spreads the subscribers of a failed relay over time.
constexpr Duration kMaxClientReconnectDelay = 3s;
constexpr Duration kMaxDaemonReconnectDelay = 200ms;
constexpr Backoff kRetryDelay{25ms, 2s};
constexpr Backoff kDaemonRetryDelay{25ms, 500ms};
constexpr Backoff kHandshakeTimeout{3s, 12s};
constexpr Backoff kProbeDelay{4s, 32s};
// Between two checks that a healthy connection is to the preferred relay.
constexpr Backoff kRebalanceDelay{40s, 1h};

SocketAddress parse_source_address(const std::string& text) {
  if (text.empty()) return {};
  const auto addresses = resolve_endpoint({text, 0});
  if (!addresses) throw std::invalid_argument("source_address: " + addresses.error().message);
  return addresses->front();
}

}  // namespace

class Session::Implementation final : public LinkOwner {
 public:
  Implementation(SessionGroup::State& group, SessionOptions options, SessionListener& listener)
      : group_(group),
        listener_(listener),
        epoch_(std::move(options.cached_epoch)),
        key_(options.private_key),
        source_(parse_source_address(options.source_address)),
        options_(std::move(options)),
        timer_(group.timers.emplace(group.now, this)) {
    if (!options_.daemon_id) return;
    notices_ = std::make_unique<DaemonNotices>(*options_.daemon_id, options_.instance_id, [this](const auto& notice) {
      pb::SubscriberRequest request;
      *request.mutable_notice() = notice;
      send_if_connected(request);
    });
  }
  Implementation(const Implementation&) = delete;
  ~Implementation() override { group_.timers.erase(timer_); }

  Status handle_frame(RelayLink& link, std::string_view payload) override {
    if (is_connected_ && epoch_ && &link == link_.get()) {
      if (const auto* epochs = group_.verifier.find_successors(get_link_epoch(), payload))
        return install_epochs(*epochs);
      if (VerifiedEpochPtr epoch = group_.verifier.find_successor(get_link_epoch(), payload)) {
        return install_epoch(std::move(epoch));
      }
    }
    pb::RelayEvent event;
    if (!parse_message(payload, event)) return Error{ErrorCode::kMalformed, "a frame is not a RelayEvent"};
    return &link == probe_.get() ? handle_probe_event(event) : handle_event(event, payload);
  }

  void handle_close(RelayLink& link, const Error& error) override {
    if (&link == probe_.get()) {
      fail_probe(link.get_endpoint());
    } else {
      fail_connection(link.get_endpoint(), error);
    }
    schedule_timer();
  }

  bool is_daemon() const override { return options_.daemon_id.has_value(); }

  void handle_timer() override {
    if (probe_ && group_.now >= get_deadline(*probe_)) fail_probe(probe_->get_endpoint());
    if (link_ && !is_silent_ && group_.now >= get_deadline(*link_)) handle_link_timeout();
    if (needs_attempt() && group_.now >= next_attempt_time_) start_attempt();
    if (notices_ && group_.now >= next_notice_time_) {
      next_notice_time_ = group_.now + kNoticeInterval;
      // A boot notice that is based on an old map would be ignored.
      if (has_caught_up()) notices_->repeat_notices(epoch_->state.records);
    }
    schedule_timer();
  }

 private:
  friend class Session;

  Status handle_event(pb::RelayEvent& event, std::string_view payload) {
    pb::SubscriberRequest request;
    switch (event.body_case()) {
      case pb::RelayEvent::kGreeting:
        send_hello(*link_, event.greeting());
        return {};
      case pb::RelayEvent::kHeartbeat:
        handle_heartbeat(event.heartbeat());
        return {};
      case pb::RelayEvent::kDelta:
        if (!epoch_) return Error{ErrorCode::kEpochGap, "a delta precedes the first snapshot"};
        return install_epoch(
            group_.verifier.verify_delta(get_link_epoch(), std::move(*event.mutable_delta()), payload));
      case pb::RelayEvent::kCompressedDeltas: {
        if (!epoch_) return Error{ErrorCode::kEpochGap, "a delta precedes the first snapshot"};
        const auto epochs = group_.verifier.verify_batch(get_link_epoch(), event.compressed_deltas(), payload);
        return epochs ? install_epochs(*epochs) : epochs.error();
      }
      case pb::RelayEvent::kSnapshotChunk:
        link_->set_expensive(!event.snapshot_chunk().is_last());
        return install_epoch(group_.verifier.verify_chunk(download_, event.snapshot_chunk(), payload));
      case pb::RelayEvent::kDisconnect:
        return Error{parse_error_code(event.disconnect().code()), event.disconnect().message()};
      case pb::RelayEvent::kReportHeldEpoch:
        request.set_held_epoch(epoch_ ? epoch_->state.epoch : EpochNumber{});
        link_->send_request(request);
        return {};
      case pb::RelayEvent::kPastEpoch:
        handle_past_epoch(event.past_epoch());
        return {};
      default:  // An event of a newer relay.
        return {};
    }
  }

  Status handle_probe_event(const pb::RelayEvent& event) {
    if (event.has_heartbeat() && !event.heartbeat().stale() && probe_epoch_) {
      complete_move();
      return {};
    }
    if (!event.has_greeting() || event.greeting().stale()) return Error{ErrorCode::kUnavailable, "the relay is stale"};
    send_hello(*probe_, event.greeting());
    if (is_relay_healthy()) {
      // A healthy connection is kept until the other relay accepts the hello.
      probe_epoch_ = epoch_;
    } else {
      link_ = std::move(probe_);
      reset_connection_state();
    }
    return {};
  }

  void complete_move() {
    link_ = std::move(probe_);
    repeated_epoch_ = std::exchange(probe_epoch_, nullptr);
    download_ = {};
    start_using_link();
    set_relay_health(false, false);
  }

  void start_using_link() {
    link_->set_expensive(false);
    delay_next_probe();
    unsent_epochs_.merge(requested_epochs_);
    send_past_epoch_requests();
  }

  // The epoch that the next delta of `link_` follows.
  const VerifiedEpoch& get_link_epoch() const { return repeated_epoch_ ? *repeated_epoch_ : *epoch_; }

  void send_hello(RelayLink& link, const pb::RelayEvent::Greeting& greeting) {
    pb::SubscriberRequest request;
    pb::SubscriberHello& hello = *request.mutable_hello();
    hello.set_protocol_version(kSubscriberProtocolVersion);
    hello.set_cluster_id(group_.cluster_id);
    if (options_.daemon_id) {
      hello.set_daemon_id(*options_.daemon_id);
    } else {
      hello.set_client_name(options_.client_name);
    }
    hello.set_instance_id(options_.instance_id);
    hello.set_public_key(key_.get_public_key());
    hello.set_signature(key_.sign_message(make_signed_message(group_.cluster_id, greeting.challenge())));
    hello.set_accepts_compression(true);
    hello.set_sections(group_.sections);
    if (epoch_) {
      hello.set_epoch(epoch_->state.epoch);
      hello.set_hash(epoch_->state.hash);
    }
    link.send_request(request);
  }

  void handle_heartbeat(const pb::RelayEvent::Heartbeat& heartbeat) {
    heartbeat_epoch_ = heartbeat.epoch();
    if (!is_connected_) {
      is_connected_ = true;
      admission_time_ = group_.now;
      start_using_link();
    }
    set_relay_health(heartbeat.stale(), false);
  }

  void handle_past_epoch(const pb::RelayEvent::PastEpoch& answer) {
    if (requested_epochs_.erase(answer.epoch()) == 0) return;
    send_past_epoch_requests();
    listener_.handle_past_epoch(answer.epoch(), answer.has_delta() ? &answer.delta() : nullptr);
  }

  Status install_epochs(const std::vector<VerifiedEpochPtr>& epochs) {
    for (const VerifiedEpochPtr& epoch : epochs) {
      if (Status status = install_epoch(epoch); !status) return status;
    }
    return {};
  }

  // `epoch` holds nullptr while a snapshot is incomplete.
  Status install_epoch(Result<VerifiedEpochPtr> epoch) {
    if (!epoch) return epoch.error();
    if (*epoch && repeated_epoch_) {
      const EpochState& state = (*epoch)->state;
      const bool is_repeated = state.epoch < epoch_->state.epoch || state.hash == epoch_->state.hash;
      repeated_epoch_ = is_repeated ? std::exchange(*epoch, nullptr) : nullptr;
    }
    if (*epoch) {
      if (epoch_ && (*epoch)->state.epoch <= epoch_->state.epoch) {
        return Error{ErrorCode::kEpochRegression,
                     fmt::format("received epoch {} after epoch {}", (*epoch)->state.epoch, epoch_->state.epoch)};
      }
      epoch_ = std::move(*epoch);
      listener_.handle_epoch(epoch_);
    }
    if (is_stale_) set_relay_health(is_relay_stale_, false);
    return {};
  }

  void handle_link_timeout() {
    if (is_connected_) {
      set_relay_health(is_relay_stale_, true);
    } else {
      fail_connection(link_->get_endpoint(), {ErrorCode::kTimeout, "the handshake timed out"});
    }
  }

  void set_relay_health(bool is_relay_stale, bool is_silent) {
    const bool was_healthy = is_relay_healthy();
    is_relay_stale_ = is_relay_stale;
    is_silent_ = is_silent;
    if (was_healthy != is_relay_healthy()) {
      probe_.reset();
      probe_count_ = 0;
      failed_endpoints_ = {link_->get_endpoint()};
      delay_next_probe();
      schedule_timer();
    }
    publish_status();
  }

  void publish_status() {
    const bool is_stale = !has_caught_up() || !is_relay_healthy();
    if (is_stale == is_stale_ && is_connected_ == was_connected_) return;
    is_stale_ = is_stale;
    was_connected_ = is_connected_;
    if (!is_stale) next_notice_time_ = group_.now;
    schedule_timer();
    listener_.handle_status_change();
  }

  bool has_caught_up() const { return is_connected_ && epoch_ && epoch_->state.epoch >= heartbeat_epoch_; }
  bool is_relay_healthy() const { return !is_relay_stale_ && !is_silent_; }
  bool needs_attempt() const { return !link_ || (!probe_ && is_connected_); }

  // Opens the connection, or a probe beside a connection to a relay that is stale or not the preferred one.
  void start_attempt() {
    const bool is_rebalancing = link_ && is_relay_healthy();
    if (is_rebalancing) failed_endpoints_.clear();
    if (epoch_) group_.relays.update_from_map(epoch_->state);
    const net::Endpoint endpoint = group_.relays.choose_endpoint(relay_order_seed_, failed_endpoints_);
    if (is_rebalancing && (endpoint == link_->get_endpoint() || is_stale_)) return delay_next_probe();
    if (auto link = RelayLink::open_link(group_, *this, endpoint, source_)) {
      (link_ ? probe_ : link_) = std::move(*link);
    } else if (link_) {
      fail_probe(endpoint);
    } else {
      fail_connection(endpoint, link.error());
    }
  }

  void fail_probe(const net::Endpoint& endpoint) {
    failed_endpoints_.push_back(endpoint);
    probe_.reset();
    probe_epoch_.reset();
    ++probe_count_;
    delay_next_probe();
  }

  // The minimum delay outlasts an election, so that a change of leader causes no probe.
  void delay_next_probe() {
    const Duration max_delay = is_relay_healthy() ? kRebalanceDelay.get_delay(failed_move_count_)
                                                  : kProbeDelay.get_delay(is_silent_ ? 0 : probe_count_);
    next_attempt_time_ = group_.now + draw_duration(max_delay / 4, max_delay);
  }

  void fail_connection(const net::Endpoint& endpoint, const Error& cause) {
    const Error error{cause.code, fmt::format("relay {}: {}", net::format_endpoint(endpoint), cause.message)};
    // A move to a relay that greets but does not admit, such as a full one, has cost a working connection.
    if (was_connected_ && !is_connected_) ++failed_move_count_;
    // A relay that accepts the hello and then fails at once counts toward the backoff.
    if (is_connected_ && group_.now - admission_time_ >= kRetryDelay.maximum) {
      failure_count_ = 0;
      failed_endpoints_.clear();
    }
    Duration max_delay = (is_daemon() ? kDaemonRetryDelay : kRetryDelay).get_delay(++failure_count_);
    if (is_connected_) max_delay = std::max(max_delay, notices_ ? kMaxDaemonReconnectDelay : kMaxClientReconnectDelay);
    next_attempt_time_ = group_.now + draw_duration(1ms, max_delay);
    failed_endpoints_.push_back(endpoint);
    link_.reset();
    probe_.reset();
    reset_connection_state();
    listener_.handle_disconnect(error);
  }

  void reset_connection_state() {
    is_connected_ = is_relay_stale_ = is_silent_ = false;
    download_ = {};
    repeated_epoch_ = probe_epoch_ = nullptr;
    publish_status();
  }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(std::uniform_int_distribution(minimum.count(), maximum.count())(group_.random_engine));
  }

  TimePoint get_deadline(const RelayLink& link) const {
    const bool is_admitted = is_connected_ && &link == link_.get();
    return link.get_last_input_time() + (is_admitted ? kSilenceTimeout : kHandshakeTimeout.get_delay(failure_count_));
  }

  // Input only postpones deadlines, so frames need not call this: the timer then fires early and is set again.
  void schedule_timer() {
    TimePoint time = TimePoint::max();
    if (link_ && !is_silent_) time = get_deadline(*link_);
    if (probe_) time = std::min(time, get_deadline(*probe_));
    if (needs_attempt()) time = std::min(time, next_attempt_time_);
    if (notices_) time = std::min(time, next_notice_time_);
    group_.timers.erase(timer_);
    timer_ = group_.timers.emplace(time, this);
  }

  void send_if_connected(const pb::SubscriberRequest& request) {
    if (is_connected_) link_->send_request(request);
  }

  void send_past_epoch_requests() {
    while (is_connected_ && !unsent_epochs_.empty() && requested_epochs_.size() < kMaxPastEpochRequests) {
      pb::SubscriberRequest request;
      request.set_get_past_epoch(*unsent_epochs_.begin());
      requested_epochs_.insert(unsent_epochs_.extract(unsent_epochs_.begin()));
      link_->send_request(request);
    }
  }

  DaemonNotices& get_notices() const {
    if (!notices_) throw std::logic_error("the session of client '" + options_.client_name + "' has no daemon_id");
    return *notices_;
  }

  void expedite_notices() {
    next_notice_time_ = group_.now;
    schedule_timer();
  }

  // The members that every epoch touches come first, to share a cache line.
  SessionGroup::State& group_;
  SessionListener& listener_;
  VerifiedEpochPtr epoch_;
  VerifiedEpochPtr repeated_epoch_;  // Set after a move, until the new relay passes `epoch_`.
  std::unique_ptr<RelayLink> link_;
  bool is_connected_ = false;
  bool is_relay_stale_ = false;
  bool is_silent_ = false;
  bool is_stale_ = true;        // As of the last handle_status_change().
  bool was_connected_ = false;  // Likewise.

  std::unique_ptr<RelayLink> probe_;
  VerifiedEpochPtr probe_epoch_;  // That of the probe's hello.
  EpochNumber heartbeat_epoch_ = 0;
  TimePoint admission_time_;
  TimePoint next_attempt_time_;
  TimePoint next_notice_time_;
  uint64_t relay_order_seed_ = group_.random_engine();
  int failure_count_ = 0;
  int probe_count_ = 0;
  int failed_move_count_ = 0;
  std::vector<net::Endpoint> failed_endpoints_;
  EpochVerifier::Download download_;
  std::set<EpochNumber> unsent_epochs_;
  std::set<EpochNumber> requested_epochs_;
  std::unique_ptr<DaemonNotices> notices_;
  net::SigningKey key_;
  SocketAddress source_;
  SessionOptions options_;
  SessionGroup::State::Timers::iterator timer_;
};

Session::Session(SessionGroup& group, SessionOptions options, SessionListener& listener)
    : implementation_(std::make_unique<Implementation>(*group.state_, std::move(options), listener)) {}

Session::~Session() = default;

const VerifiedEpochPtr& Session::get_epoch() const { return implementation_->epoch_; }

bool Session::is_connected() const { return implementation_->is_connected_; }

bool Session::has_caught_up() const { return implementation_->has_caught_up(); }

bool Session::is_stale() const { return implementation_->is_stale_; }

void Session::request_past_epoch(EpochNumber epoch) {
  if (!implementation_->requested_epochs_.contains(epoch)) implementation_->unsent_epochs_.insert(epoch);
  implementation_->send_past_epoch_requests();
}

void Session::boot_daemon(std::vector<std::string> addresses) {
  implementation_->get_notices().request_boot(std::move(addresses));
  implementation_->expedite_notices();
}

void Session::shut_down_daemon() {
  implementation_->get_notices().request_shutdown();
  implementation_->expedite_notices();
}

bool Session::is_daemon_up() const {
  return get_epoch() && implementation_->notices_ && implementation_->notices_->is_up(get_epoch()->state.records);
}

void Session::report_failure(DaemonId target_id) {
  if (get_epoch()) implementation_->get_notices().report_failure(get_epoch()->state.records, target_id);
}

void Session::withdraw_failure_report(DaemonId target_id) { implementation_->get_notices().withdraw_report(target_id); }

}  // namespace clustermap::client
