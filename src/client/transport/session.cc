#include "client/transport/session.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/features.h"
#include "client/transport/session_link.h"
#include "feed/notice_age.h"
#include "feed/position_table.h"
#include "feed/withheld_revocations.h"
#include "net/ed25519.h"
#include "protocol/revocations.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::client {
namespace {

namespace effect = feed::effect;

std::optional<net::SocketAddress> parse_source_address(const std::string& text) {
  if (text.empty()) return std::nullopt;
  if (auto address = net::parse_socket_address(text)) return address;
  throw std::invalid_argument("source_address '" + text + "' is not an IP address");
}

pb::SubscriberHello make_hello(const SessionGroup::State& group, const SessionOptions& options) {
  pb::SubscriberHello hello;
  hello.set_features(kSupportedFeatures);
  hello.set_cluster_id(group.cluster_id);
  hello.set_sections(group.sections);
  hello.set_follows_permitted_sections(options.follows_permitted_sections);
  hello.set_instance_id(options.instance_id);
  if (options.mark.epoch() > 0) *hello.mutable_mark() = options.mark;
  if (options.daemon_id) {
    hello.set_daemon_id(*options.daemon_id);
  } else if (!options.agent_host.empty()) {
    hello.set_agent_host(options.agent_host);
    hello.set_sends_session_proofs(true);
  } else if (!options.relay_name.empty()) {
    hello.set_relay_name(options.relay_name);
  } else {
    hello.set_client_name(options.client_name);
    hello.set_client_host(options.client_host);
  }
  return hello;
}

}  // namespace

class Session::Implementation final : public LinkOwner {
 public:
  Implementation(SessionGroup::State& group, const SessionOptions& options, SessionListener& listener)
      : group_(group),
        listener_(listener),
        epoch_(options.cached_epoch),
        subscriber_(group.context, make_hello(group, options), epoch_, read_clock()),
        source_(parse_source_address(options.source_address)),
        is_daemon_(options.daemon_id.has_value()),
        is_client_(!options.client_name.empty()) {
    if (options.relay_name.empty()) key_.emplace(options.private_key);
    timer_ = group_.timers.emplace(timer_time_ = subscriber_.get_deadline(), this);
    group_.arm_timer_descriptor();
  }
  Implementation(const Implementation&) = delete;
  ~Implementation() override { group_.timers.erase(timer_); }

  void handle_connect(feed::LinkId link_id) override {
    subscriber_.handle_connect(link_id, group_.now);
    perform_effects();
  }

  void handle_partial_frame(feed::LinkId link_id) override { subscriber_.handle_partial_frame(link_id, group_.now); }

  void handle_frame(feed::LinkId link_id, std::string_view payload) override {
    subscriber_.handle_frame(link_id, payload, group_.now);
    perform_effects();
  }

  void handle_close(feed::LinkId link_id, const Error& error) override {
    subscriber_.handle_close(link_id, error, group_.now);
    perform_effects();
  }

  // The requests for confirmations make this run at least every 2 s.
  void handle_timer() override {
    if (epoch_) withheld_revocations_.remove_through_epoch(epoch_->state.epoch);
    for (const auto& link : links_) {
      if (const Status status = link->check_relay(); !status) return handle_close(link->get_id(), status.error());
    }
    subscriber_.handle_timer(group_.now);
    perform_effects();
  }

  Status check_certificate(feed::LinkId link_id, std::string_view certificate_name) override {
    return subscriber_.check_certificate(link_id, certificate_name);
  }

  const RecordReader* get_records() const override {
    if (!epoch_ || lacks_revocations(group_.sections)) return listener_.get_revocations();
    return &epoch_->state.records;
  }

  const RecordReader& get_withheld_revocations() const override { return withheld_revocations_.get_records(); }

 private:
  friend class Session;

  feed::TimePoint read_clock() { return group_.now = os::BootClock::now(); }

  // The effects of a listener's calls follow those that are being performed.
  void perform_effects() {
    if (std::exchange(is_performing_effects_, true)) return;
    for (auto effects = subscriber_.take_effects(); !effects.empty(); effects = subscriber_.take_effects()) {
      for (auto& effect : effects) std::visit([this](auto& alternative) { perform_effect(alternative); }, effect);
    }
    is_performing_effects_ = false;
    if (timer_time_ == subscriber_.get_deadline()) return;
    auto node = group_.timers.extract(timer_);
    node.key() = timer_time_ = subscriber_.get_deadline();
    timer_ = group_.timers.insert(std::move(node));
  }

  // Ends a call of the application, which may come from outside process_events().
  void finish_call() {
    perform_effects();
    group_.arm_timer_descriptor();
  }

  void expedite_notices() {
    subscriber_.expedite_notices(read_clock());
    finish_call();
  }

  auto find_link(feed::LinkId link_id) { return std::ranges::find(links_, link_id, &RelayLink::get_id); }

  void perform_effect(const effect::OpenLink& effect) {
    links_.push_back(std::make_unique<RelayLink>(group_, *this, effect.link_id, effect.endpoint, source_, !is_client_,
                                                 effect.probe));
  }

  void perform_effect(const effect::CloseLink& effect) {
    const auto position = find_link(effect.link_id);
    (*position)->close_link();
    group_.closed_links.push_back(std::move(*position));
    links_.erase(position);
  }

  void perform_effect(effect::SendHello& effect) {
    RelayLink& link = **find_link(effect.link_id);
    pb::SubscriberRequest request;
    if (key_) effect.hello.set_public_key(key_->get_public_key());
    pb::SignedHello& signed_hello = *request.mutable_signed_hello();
    signed_hello.set_hello(effect.hello.SerializeAsString());
    if (key_) {
      signed_hello.set_signature(
          key_->sign_message(make_signed_hello_message(link.get_channel_binding(), signed_hello.hello())));
    }
    link.send_request(request);
    if (effect.restoring_generation.empty()) return;
    for (const pb::SubscriberRequest& part : report_positions(effect.restoring_generation)) link.send_request(part);
  }

  std::vector<pb::SubscriberRequest> report_positions(const std::string& restoring_generation) {
    pb::PositionReport report;
    report.set_restoring_generation(restoring_generation);
    *report.add_answers()->mutable_position() = epoch_ ? feed::make_position(epoch_->state) : pb::MapPosition();
    listener_.complete_positions(report);
    return feed::split_report(report);
  }

  void perform_effect(effect::SendRequest& effect) {
    if (const std::optional<EpochNumber> epoch = listener_.get_lagging_epoch()) {
      if (effect.request.has_held_epoch()) return;
      if (effect.request.has_delivered_epoch()) effect.request.set_delivered_epoch(*epoch);
    }
    if (effect.request.has_notice())
      effect.request.mutable_notice()->set_origin_time_ns(feed::encode_clock_reading(os::BootClock::now()));
    (*find_link(effect.link_id))->send_request(effect.request);
  }

  void perform_effect(const effect::SetLinkExpensive& effect) {
    (*find_link(effect.link_id))->set_expensive(effect.is_expensive);
  }

  void perform_effect(const effect::DeliverEpochs& effect) {
    batch_end_epoch_ = effect.epochs->back()->state.epoch;
    for (const VerifiedEpochPtr& epoch : *effect.epochs) listener_.handle_epoch(epoch_ = epoch);
  }

  void perform_effect(const effect::DeliverEvent& effect) {
    if (effect.event.has_report_positions()) {
      for (auto& part : report_positions(effect.event.report_positions())) subscriber_.send_request(std::move(part));
      return;
    }
    if (effect.event.has_withheld_revocations())
      withheld_revocations_.add_revocations(effect.event.withheld_revocations(), epoch_ ? epoch_->state : EpochState());
    if (!effect.event.has_history_page()) return listener_.handle_relay_event(effect.event);
    listener_.handle_history_page(effect.event.history_page());
  }

  void perform_effect(const effect::ReportFeedStart& effect) { listener_.handle_feed_start(effect.start); }

  void perform_effect(const effect::ReportDisconnect& effect) { listener_.handle_disconnect(effect.error); }

  void perform_effect(const feed::SubscriberStatus& status) {
    feed::SubscriberStatus previous_status = std::exchange(status_, status);
    // is_stale() reads the clock, so the listener may have seen the session stale before any status said so.
    const bool has_expired_meanwhile =
        !status.is_stale && feed::is_stale(previous_status.confirmation_time, os::BootClock::now());
    if (std::exchange(previous_status.confirmation_time, status.confirmation_time) != status.confirmation_time) {
      listener_.handle_confirmation();
    }
    if (previous_status != status || has_expired_meanwhile) listener_.handle_status_change();
  }

  // The members that every epoch touches come first, to share cache lines.
  SessionGroup::State& group_;
  SessionListener& listener_;
  // This and `status_` are what the listener has received. The subscriber is ahead while its effects are performed.
  VerifiedEpochPtr epoch_;
  EpochNumber batch_end_epoch_ = 0;
  feed::TimePoint timer_time_;
  bool is_performing_effects_ = false;
  feed::Subscriber subscriber_;

  feed::SubscriberStatus status_;
  absl::InlinedVector<std::unique_ptr<RelayLink>, 2> links_;
  feed::WithheldRevocations withheld_revocations_;
  std::optional<net::SigningKey> key_;
  std::optional<net::SocketAddress> source_;
  bool is_daemon_;
  bool is_client_;
  SessionGroup::State::Timers::iterator timer_;
};

Session::Session(SessionGroup& group, const SessionOptions& options, SessionListener& listener)
    : implementation_(std::make_unique<Implementation>(*group.state_, options, listener)) {}

Session::~Session() = default;

const VerifiedEpochPtr& Session::get_epoch() const { return implementation_->epoch_; }

EpochNumber Session::get_batch_end_epoch() const { return implementation_->batch_end_epoch_; }

bool Session::is_connected() const { return implementation_->status_.is_connected; }

EpochNumber Session::get_relay_epoch() const { return implementation_->subscriber_.get_relay_epoch(); }
bool Session::has_caught_up() const { return implementation_->status_.has_caught_up; }

feed::TimePoint Session::get_confirmation_time() const { return implementation_->status_.confirmation_time; }

bool Session::is_stale() const { return feed::is_stale(get_confirmation_time(), os::BootClock::now()); }

void Session::request_confirmation() {
  implementation_->subscriber_.request_confirmation(implementation_->read_clock());
  implementation_->finish_call();
}

void Session::request_history(const pb::HistoryQuery& query) {
  implementation_->subscriber_.request_history(query);
  implementation_->finish_call();
}

void Session::send_request(pb::SubscriberRequest request) {
  implementation_->subscriber_.send_request(std::move(request));
  implementation_->finish_call();
}

void Session::request_interest(InterestPtr interest) {
  implementation_->subscriber_.request_interest(std::move(interest), implementation_->read_clock());
  implementation_->finish_call();
}

void Session::boot_daemon(std::vector<std::string> addresses) {
  implementation_->subscriber_.get_notices().enable_feature(Feature::kNamespaces);
  implementation_->subscriber_.get_notices().request_boot(std::move(addresses));
  implementation_->expedite_notices();
}

void Session::shut_down_daemon() {
  implementation_->subscriber_.get_notices().request_shutdown();
  implementation_->expedite_notices();
}

bool Session::is_daemon_up() const {
  return get_epoch() && implementation_->is_daemon_ &&
         implementation_->subscriber_.get_notices().is_up(get_epoch()->state.records);
}

std::vector<DaemonId> Session::list_witness_daemons() {
  if (!get_epoch()) return {};
  return implementation_->subscriber_.get_notices().get_heartbeats().list_witness_daemons(get_epoch()->state.records);
}

void Session::record_heartbeat(DaemonId peer_id, bool is_answered) {
  if (!get_epoch()) return;
  feed::DaemonNotices& notices = implementation_->subscriber_.get_notices();
  const feed::TimePoint now = os::BootClock::now();
  if (!notices.get_heartbeats().record_heartbeat(get_epoch()->state.records, peer_id, now, is_answered, now)) return;
  notices.send_witness_changes(get_epoch()->state.records, now);
  implementation_->finish_call();
}

void Session::report_failure(DaemonId target_id) {
  if (get_epoch())
    implementation_->subscriber_.get_notices().report_failure(get_epoch()->state.records, target_id,
                                                              os::BootClock::now());
  implementation_->finish_call();
}

void Session::withdraw_failure_report(DaemonId target_id) {
  implementation_->subscriber_.get_notices().withdraw_report(target_id);
  implementation_->finish_call();
}

}  // namespace clustermap::client
