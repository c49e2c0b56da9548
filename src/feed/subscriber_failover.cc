// The part of Subscriber that opens, replaces and closes its links.
#include <fmt/format.h>

#include <algorithm>

#include "base/generation.h"
#include "feed/position_table.h"
#include "feed/subscriber.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Phase = SubscriberLink::Phase;

// It costs a relay nothing to be tried again, and the kernel would repeat the SYN at ever longer intervals.
constexpr Duration kConnectTimeout = 3s;
// A busy relay queues handshakes, and each one that times out has wasted its work.
constexpr Backoff kHandshakeTimeout{3s, 12s};
// A relay sends a frame at least every 2 s.
constexpr Duration kSilenceTimeout = 15s;
constexpr Backoff kStandbyTrialDuration{400ms, kMaxFreshAge};
constexpr Duration kRebalanceTimeout = 6s;
// After this many rejections, a standby that shares the feeding relay's member is better than none.
constexpr int kMaxSameMemberRejections = 4;

// Every relay would answer the same.
bool is_denial(const Error& error) {
  return error.code == ErrorCode::kRevoked || error.code == ErrorCode::kBlocklisted ||
         error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kForbidden;
}

}  // namespace

SubscriberLink* Subscriber::find_link(LinkId link_id) const {
  if (feeding_ && feeding_->get_id() == link_id) return feeding_.get();
  if (standby_ && standby_->get_id() == link_id) return standby_.get();
  const auto attempt = std::ranges::find(attempts_, link_id, &SubscriberLink::get_id);
  if (attempt == attempts_.end()) throw std::logic_error(fmt::format("link {} is closed", link_id));
  return attempt->get();
}

Status Subscriber::check_certificate(LinkId link_id, std::string_view certificate_name) {
  return context_.relays.check_feeder(find_link(link_id)->get_endpoint(), certificate_name, hello_, get_held());
}

void Subscriber::handle_rack_relays(const pb::RelayEvent::RackRelays& relays, TimePoint now) {
  if (!context_.relays.update_from_event(relays) || context_.relays.is_rack_relay(feeding_->get_endpoint())) return;
  close_link(feeding_);
  schedule_.restart_order(now);
}

Status Subscriber::handle_greeting(SubscriberLink& link, const pb::RelayEvent::Greeting& greeting, TimePoint now) {
  if (!feeding_ && context_.relays.update_from_greeting(greeting)) {
    close_attempts();
    schedule_.restart_order(now);
    return {};
  }
  if (greeting.protocol_version() < kSubscriberProtocolVersion) {
    return Error{ErrorCode::kUnsupportedVersion, "it has protocol version 1; upgrade it to release 0.2 or later"};
  }
  // A generation that is restoring must learn of a higher number too. A relay of release 0.5 names no generation.
  if (const auto generation = decode_generation(greeting.generation());
      generation && *generation && !greeting.is_restoring()) {
    if (Status status = check_generation_order(read_generation(get_held().records), *generation); !status)
      return status;
  }
  if (feeding_) {
    if (greeting.stale() && greeting.epoch() <= get_held().epoch && !greeting.is_restoring())
      return Error{ErrorCode::kUnavailable, "the relay is stale"};
    if (schedule_.get_goal() == Goal::kStandby && greeting.member_id() != 0 &&
        !context_.relays.is_rack_relay(link.get_endpoint()) && greeting.member_id() == feeding_->get_member_id() &&
        same_member_rejection_count_++ < kMaxSameMemberRejections) {
      return Error{ErrorCode::kConnectionFailed, "the relay is fed by the same member"};
    }
    same_member_rejection_count_ = 0;
    if (now >= get_standby_trial_end_time(now)) schedule_.record_failure(standby_->get_endpoint(), false, now);
    close_link(standby_);
    failover_detector_.discard_evidence();
  }
  (feeding_ ? standby_ : feeding_) = std::move(*std::ranges::find(attempts_, &link, &LinkPtr::get));
  close_attempts();
  send_hello(link, greeting, now);
  return {};
}

void Subscriber::send_hello(SubscriberLink& link, const pb::RelayEvent::Greeting& greeting, TimePoint now) {
  pb::SubscriberHello hello = hello_;
  hello.set_standby(&link == standby_.get());
  schedule_.resume_search();
  link.start_hello(hello, greeting, get_held(), now);
  prepare_filtered_hello(link, greeting, hello);
  *hello.mutable_position() = make_position(get_held());
  if (hello.mark().epoch() <= get_held().epoch) hello.clear_mark();
  effects_.emplace_back(
      effect::SendHello{link.get_id(), std::move(hello), greeting.is_restoring() ? greeting.generation() : ""});
}

void Subscriber::maintain_links(TimePoint now) {
  if (failover_detector_.should_switch(now)) {
    failover_detector_.record_switch(now);
    switch_to_standby("lag", now);
  } else if (can_complete_rebalance(now)) {
    switch_to_standby("rebalance", now);
    // Rebalances are spread over time already, and the subscriber has no standby meanwhile.
    if (timing_.keeps_standby) schedule_.expedite_attempt(now);
  }
  expire_links(now);
  update_rebalance(now);
  if (is_standby_obsolete(now)) {
    // A comparison that found no fault counts toward the backoff, because false alarms may continue.
    schedule_.record_failure(standby_->get_endpoint(), true, now);
    close_link(standby_);
  }
  schedule_.set_goal(find_goal(now), now);
  if (schedule_.get_goal() == Goal::kNone) close_attempts();
  if (now >= schedule_.get_attempt_time(attempts_.size())) start_attempt(now);
}

void Subscriber::expire_links(TimePoint now) {
  std::vector<SubscriberLink*> links{standby_.get(), feeding_.get()};
  std::ranges::transform(attempts_, std::inserter(links, links.begin()), &LinkPtr::get);
  // In this order, no failure closes a link that is still to be checked.
  for (SubscriberLink* link : links) {
    if (link == nullptr || now < get_timeout_time(*link)) continue;
    const char* message = link->is_admitted()                       ? "the relay is silent"
                          : link->get_phase() == Phase::kConnecting ? "the name lookup or the connection timed out"
                                                                    : "the handshake timed out";
    fail_link(*link, {ErrorCode::kTimeout, message}, now);
  }
}

void Subscriber::update_rebalance(TimePoint now) {
  if (rebalance_ && now >= rebalance_->end_time) end_rebalance(now);
  if (!is_connected() || rebalance_ || now < schedule_.get_rebalance_time()) return;
  const auto endpoint = schedule_.start_rebalance(get_relay_order(), feeding_->get_endpoint(),
                                                  standby_ ? &standby_->get_endpoint() : nullptr, now);
  if (is_feed_suspect(now) || feeding_->is_catching_up()) return;
  if (endpoint)
    rebalance_ = {*endpoint, now + kRebalanceTimeout, !context_.relays.is_rack_relay(feeding_->get_endpoint())};
}

void Subscriber::end_rebalance(TimePoint now) {
  rebalance_.reset();
  schedule_.schedule_rebalance(now);
}

void Subscriber::start_attempt(TimePoint now) {
  std::vector<net::Endpoint> attempted;
  std::vector<net::Endpoint> connected;
  std::ranges::transform(attempts_, std::back_inserter(attempted), &SubscriberLink::get_endpoint);
  for (const SubscriberLink* link : {feeding_.get(), standby_.get()}) {
    // A silent connection may have outlived its relay's process or machine.
    if (link != nullptr && now < link->get_last_input_time() + 2 * kMaxFreshAge)
      connected.push_back(link->get_endpoint());
  }
  const std::optional<net::Endpoint> endpoint = schedule_.start_attempt(get_relay_order(), attempted, connected, now);
  if (!endpoint) return;
  attempts_.push_back(std::make_unique<SubscriberLink>(next_link_id_++, *endpoint, timing_, now));
  std::optional<RelayProbe> probe;
  if (feeding_) {
    // Every subscriber searches during a slow election, whose end must not cost each of them a handshake.
    const bool may_await_election = feeding_->is_relay_stale() || (standby_ && standby_->is_relay_stale());
    // A standby that has not failed yet may be waiting for an election too.
    const bool has_viable_standby =
        now >= get_standby_trial_end_time(now) && (!standby_->is_admitted() || now < get_standby_suspect_time(now));
    probe = {get_held().epoch, (schedule_.get_goal() == Goal::kSearch && may_await_election) || has_viable_standby};
  }
  effects_.emplace_back(effect::OpenLink{attempts_.back()->get_id(), *endpoint, probe});
}

void Subscriber::switch_to_standby(std::string_view cause, TimePoint now) {
  schedule_.record_feed_end(feeding_->get_endpoint(), now);
  close_link(feeding_);
  feeding_ = std::move(standby_);
  rebalance_.reset();
  failover_detector_.discard_evidence();
  pb::SubscriberRequest request;
  pb::StartFeed& start = *request.mutable_start_feed();
  if (can_resume_from_held(*feeding_)) {
    start.set_epoch(get_held().epoch);
    start.set_hash(get_held().hash);
  }
  send_request(std::move(request));
  feeding_->set_mirror(false);
  feeding_->record_received_epoch(get_held().epoch);
  feeding_->start_catch_up(now);
  feeding_->expedite_request();
  start_feed(cause, now);
}

// `forbidden` may concern only that relay's rack, unless it names the grant's sections.
bool Subscriber::is_overdue_denial(const SubscriberLink& link, const Error& error,
                                   const pb::RelayEvent::Disconnect& disconnect, TimePoint now) const {
  return &link == standby_.get() && is_denial(error) &&
         (error.code != ErrorCode::kForbidden || disconnect.permitted_sections() != 0) &&
         disconnect.epoch() > get_held().epoch && is_feed_suspect(now);
}

void Subscriber::fail_link(SubscriberLink& link, const Error& cause, TimePoint now) {
  const net::Endpoint endpoint = link.get_endpoint();
  if (&link == feeding_.get() && link.is_admitted()) {
    if (has_standby() && !is_denial(cause) && cause.code != ErrorCode::kHashMismatch)
      return switch_to_standby("connection_lost", now);
    schedule_.record_feed_end(endpoint, now);
  } else if (feeding_ && link.get_phase() == Phase::kAwaitingGreeting && cause.code == ErrorCode::kConnectionClosed) {
    schedule_.record_declined_probe(endpoint, now);
  } else {
    // A relay that answers, but cannot help, is retried much later than one that is unreachable.
    const bool is_lost = cause.code == ErrorCode::kConnectionFailed || cause.code == ErrorCode::kConnectionClosed ||
                         cause.code == ErrorCode::kTimeout;
    schedule_.record_failure(endpoint, !is_lost, now);
  }
  if (rebalance_ && rebalance_->endpoint == endpoint) end_rebalance(now);
  if (&link == standby_.get()) {
    // The same fault may have silenced the feeding relay.
    if (timing_.keeps_standby && link.is_admitted()) feeding_->expedite_request();
    return close_link(standby_);
  }
  if (&link == feeding_.get()) {
    close_link(feeding_);
    close_link(standby_);
    rebalance_.reset();
    update_status(now);
  } else {
    close_link(*std::ranges::find(attempts_, &link, &LinkPtr::get));
    std::erase(attempts_, nullptr);
    if (feeding_) return;
  }
  effects_.emplace_back(effect::ReportDisconnect{
      {cause.code, fmt::format("relay {}: {}", net::format_endpoint(endpoint), cause.message)}});
}

void Subscriber::close_link(LinkPtr& link) {
  if (!link) return;
  effects_.emplace_back(effect::CloseLink{link->get_id()});
  // An agent uses the latest credential, whose issuer may have been revoked if its link closes.
  if (admission_events_.erase(link->get_id()) > 0 && !admission_events_.empty())
    effects_.emplace_back(effect::DeliverEvent{admission_events_.begin()->second});
  link.reset();
}

void Subscriber::close_attempts() {
  for (LinkPtr& attempt : attempts_) close_link(attempt);
  attempts_.clear();
}

AttemptSchedule::Goal Subscriber::find_goal(TimePoint now) const {
  if (!feeding_) return Goal::kFeed;
  if (now >= get_standby_trial_end_time(now)) return Goal::kFailover;
  if (!feeding_->is_admitted() || (standby_ && !standby_->is_admitted())) return Goal::kNone;
  const bool needs_standby = !standby_ || now >= get_standby_suspect_time(now);
  const bool has_outage = now >= get_outage_time();
  if (has_outage && !schedule_.is_search_complete()) return Goal::kSearch;
  if (is_feed_suspect(now) && needs_standby) return Goal::kFailover;
  if (has_outage && !attempts_.empty() && schedule_.get_goal() == Goal::kSearch) return Goal::kSearch;
  if (is_feed_suspect(now)) return Goal::kNone;
  if (rebalance_ && !(standby_ && standby_->get_endpoint() == rebalance_->endpoint)) return Goal::kRebalance;
  // After a restart of the cluster, every feed is served before any standby.
  return needs_standby && timing_.keeps_standby && !feeding_->has_backlog(get_held().epoch) ? Goal::kStandby
                                                                                            : Goal::kNone;
}

// A permanent standby is confirmed as often as the feeding link, so it is no help once both are as old.
TimePoint Subscriber::get_standby_suspect_time(TimePoint now) const {
  const TimePoint time = standby_->get_suspect_time(false);
  return timing_.keeps_standby && is_feed_suspect(now) ? time - kMaxFreshAge + timing_.suspect_age : time;
}

// The standby's member may have failed together with the feeding one, and a daemon's peers report a lag of 3 s. Each
// failed attempt doubles the trial, so that relays that are merely slow do not replace each other for ever.
TimePoint Subscriber::get_standby_trial_end_time(TimePoint now) const {
  if (!standby_ || !hello_.has_daemon_id() || !is_feed_suspect(now)) return TimePoint::max();
  return std::max(standby_->get_hello_time() + kStandbyTrialDuration.get_delay(schedule_.get_failure_count()),
                  standby_->get_relay_confirmation_time() + timing_.suspect_age);
}

TimePoint Subscriber::get_outage_time() const {
  if (!timing_.keeps_standby || !feeding_ || feeding_->has_backlog(get_held().epoch)) return TimePoint::max();
  return std::max(feeding_->get_outage_time(), standby_ ? standby_->get_outage_time() : TimePoint::min());
}

bool Subscriber::is_on_fallback() const {
  const RelayDirectory& relays = context_.relays;
  if (!feeding_) return false;
  if (relays.get_rack_relay_count() == 0) return relays.skips_standalone_tier(feeding_->get_endpoint());
  return !relays.is_rack_relay(feeding_->get_endpoint()) ||
         (standby_ && relays.get_rack_relay_count() > 1 && !relays.is_rack_relay(standby_->get_endpoint()));
}

bool Subscriber::is_standby_obsolete(TimePoint now) const {
  return standby_ && !timing_.keeps_standby && !rebalance_ && !is_feed_suspect(now);
}

bool Subscriber::can_complete_rebalance(TimePoint now) const {
  return rebalance_ && rebalance_->moves_feed && has_standby() && standby_->get_endpoint() == rebalance_->endpoint &&
         standby_->get_announced_epoch() <= get_held().epoch &&
         standby_->get_relay_confirmation_time() + timing_.suspect_age / 2 > now;
}

TimePoint Subscriber::get_timeout_time(const SubscriberLink& link) const {
  if (link.is_admitted()) return link.get_last_input_time() + kSilenceTimeout;
  if (link.get_phase() == Phase::kConnecting) return link.get_last_input_time() + kConnectTimeout;
  // A later admission would carry a confirmation that has expired.
  if (&link == standby_.get()) return link.get_request_time() + kMaxFreshAge;
  return link.get_last_input_time() + kHandshakeTimeout.get_delay(schedule_.get_failure_count());
}

RelayOrder Subscriber::get_relay_order() {
  if (epoch_) context_.relays.update_from_map(epoch_->state);
  return context_.relays.get_order(schedule_.get_order_seed());
}

}  // namespace clustermap::feed
