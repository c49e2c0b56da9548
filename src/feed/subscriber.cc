#include "feed/subscriber.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/generation.h"
#include "os/fork_blocker.h"
#include "protocol/framing.h"
#include "protocol/release.h"

namespace clustermap::feed {
namespace {

// A relay permits 64, and counts its other unsent answers too.
constexpr size_t kMaxPastEpochRequests = 60;
// A request that is due this soon goes with one that is due now, which saves a wakeup.
constexpr std::chrono::milliseconds kRequestSlack{20};
// A request that is due within this part of `refresh_age` goes with a received epoch. The confirmation times that one
// relay gives are those of its few barriers, so timers alone would make its subscribers ask in bursts.
constexpr int kEarlyRequestDivisor = 16;

}  // namespace

Subscriber::Subscriber(SubscriberContext& context, pb::SubscriberHello hello, VerifiedEpochPtr cached_epoch,
                       TimePoint now)
    : context_(context),
      epoch_(std::move(cached_epoch)),
      deadline_(now),
      timing_(get_timing(hello)),
      failover_detector_(timing_),
      schedule_(timing_, context.random_engine),
      hello_(std::move(hello)) {
  hello_.set_accepts_compression(true);
  hello_.set_accepts_merged_delta(true);
  hello_.set_accepts_revocations(true);
  hello_.set_reports_delivery(true);
  hello_.set_release(std::string(get_release()));
  // It costs a lookup per write, and saves bytes that matter only in a fleet of direct subscribers.
  hello_.set_accepts_suffix_reuse(hello_.has_daemon_id() || hello_.has_client_name());
  if (timing_.keeps_standby) context_.relays.set_owner(hello_);
  if (!hello_.has_daemon_id()) return;
  hello_.set_answers_beacon_requests(true);
  notices_ = std::make_unique<DaemonNotices>(hello_.daemon_id(), hello_.instance_id(), [this](const auto& notice) {
    pb::SubscriberRequest request;
    *request.mutable_notice() = notice;
    send_request(std::move(request));
  });
}

void Subscriber::handle_timer(TimePoint now) {
  update_state(now);
  maintain_links(now);
  send_confirmation_requests(now, now + kRequestSlack);
  if (notices_ && status_.has_caught_up && now >= notice_time_) {
    notice_time_ = now + DaemonNotices::kRepeatInterval;
    notices_->repeat_notices(epoch_->state.records, now, !is_stale(confirmation_time_, now));
  }
  update_state(now);
}

void Subscriber::handle_connect(LinkId link_id, TimePoint now) {
  find_link(link_id)->mark_connected(now);
  update_state(now);
}

void Subscriber::handle_partial_frame(LinkId link_id, TimePoint now) { find_link(link_id)->record_input(now); }

void Subscriber::handle_frame(LinkId link_id, std::string_view payload, TimePoint now) {
  SubscriberLink& link = *find_link(link_id);
  link.record_input(now);
  if (link.may_repeat_epochs() && !is_filtered() && try_skip_delta(link, find_delta_epoch(payload))) {
    // The second copy of what the feeding link has delivered changes nothing else.
    if (&link == feeding_.get() || link.get_announced_epoch() > feeding_->get_received_epoch()) update_state(now);
    return;
  }
  const auto previous_times = get_link_confirmation_times();
  const bool is_steady = &link == feeding_.get() && status_.has_caught_up && !failover_detector_.awaits_epoch();
  EpochBatch epochs = (&link == feeding_.get() || link.is_mirror()) && epoch_ && !is_filtered() && link.is_admitted()
                          ? context_.verifier->try_verify_payload(*epoch_, payload)
                          : nullptr;
  bool has_deltas = epochs != nullptr;
  Status status;
  if (has_deltas) {
    status = install_epochs(link, std::move(epochs));
  } else if (pb::RelayEvent event; parse_message(payload, event)) {
    has_deltas = event.has_delta() || event.has_compressed_deltas();
    status = handle_event(link, event, payload, now);
  } else {
    status = Error{ErrorCode::kMalformed, "a frame is not a RelayEvent"};
  }
  if (!status) {
    fail_link(link, status.error(), now);
  } else if (has_deltas && is_steady) {
    const TimePoint due_time = now + timing_.refresh_age / kEarlyRequestDivisor;
    if (deadline_ <= due_time) {
      send_confirmation_requests(now, due_time);
    } else if (get_link_confirmation_times() == previous_times) {
      return;  // Nothing but the epoch has changed.
    }
  }
  update_state(now);
}

void Subscriber::handle_close(LinkId link_id, const Error& error, TimePoint now) {
  fail_link(*find_link(link_id), error, now);
  update_state(now);
}

void Subscriber::request_confirmation(TimePoint now) {
  barrier_time_ = now;
  send_confirmation_requests(now, now + kRequestSlack);
  deadline_ = std::min(deadline_, now + timing_.request_interval);
}

void Subscriber::request_history(const pb::HistoryQuery& query) {
  if (!requested_queries_.contains(query)) unsent_queries_.insert(query);
  send_history_queries();
}

void Subscriber::send_request(pb::SubscriberRequest request) {
  if (is_connected()) effects_.emplace_back(effect::SendRequest{feeding_->get_id(), std::move(request)});
}

DaemonNotices& Subscriber::get_notices() const {
  if (!notices_) throw std::logic_error("the subscriber has no daemon_id");
  return *notices_;
}

void Subscriber::expedite_notices(TimePoint now) {
  notice_time_ = now;
  deadline_ = std::min(deadline_, now);
}

Error Subscriber::handle_disconnect(const SubscriberLink& link, pb::RelayEvent event, TimePoint now) {
  Error error{parse_error_code(event.disconnect().code()), event.disconnect().message()};
  // As that of the feeding link, the denial closes both links and is reported.
  if (is_overdue_denial(link, error, event.disconnect(), now)) std::swap(feeding_, standby_);
  if (&link == feeding_.get()) effects_.emplace_back(effect::DeliverEvent{std::move(event)});
  return error;
}

Status Subscriber::handle_event(SubscriberLink& link, pb::RelayEvent& event, std::string_view payload, TimePoint now) {
  const bool is_feeding = &link == feeding_.get();
  if (event.has_disconnect()) return handle_disconnect(link, std::move(event), now);
  if (event.body_case() == pb::RelayEvent::BODY_NOT_SET) return {};  // An event of a newer relay.
  if (event.has_greeting() != (link.get_phase() < SubscriberLink::Phase::kAwaitingAdmission)) {
    return Error{ErrorCode::kMalformed, "the first event, and no other, must be a greeting"};
  }
  if (event.has_greeting()) return handle_greeting(link, event.greeting(), now);
  if (event.has_rack_relays()) {
    if (is_feeding && !link.is_admitted()) handle_rack_relays(event.rack_relays(), now);
    return {};
  }
  if (event.has_agent_admission()) admission_events_[link.get_id()] = event;
  if (event.has_agent_admission() || event.has_revocations() || event.has_withheld_revocations()) {
    effects_.emplace_back(effect::DeliverEvent{std::move(event)});
    return {};
  }
  if (event.has_heartbeat()) {
    const bool was_admitted = link.is_admitted();
    link.handle_heartbeat(event.heartbeat(), now);
    if (was_admitted) return {};
    effects_.emplace_back(effect::SetLinkExpensive{link.get_id(), false});
    if (!is_feeding) return {};
    update_status(now);
    start_feed("connect", now);
    return {};
  }
  if (!link.is_admitted())
    return Error{ErrorCode::kMalformed, "an event precedes the heartbeat that accepts the hello"};
  if (event.has_report_delivery()) {
    // The driver performs this effect after those that deliver the epochs.
    pb::SubscriberRequest request;
    request.set_delivered_epoch(get_held().epoch);
    effects_.emplace_back(effect::SendRequest{link.get_id(), std::move(request)});
    return {};
  }
  if (event.has_confirmation()) {
    if (is_feeding) advance_confirmation(*event.mutable_confirmation());
    return link.handle_confirmation(event.confirmation(), get_held(), now);
  }
  return handle_epoch_event(link, event, payload, now);
}

Status Subscriber::handle_epoch_event(SubscriberLink& link, pb::RelayEvent& event, std::string_view payload,
                                      TimePoint now) {
  if (event.has_range_delta()) return handle_range(link, event.range_delta(), now);
  if (is_filtered() && (event.has_delta() || event.has_compressed_deltas() || event.has_merged_delta()))
    return handle_unfiltered_deltas(link, event, payload, now);
  if (link.may_repeat_epochs() && (event.has_delta() || event.has_compressed_deltas()))
    return handle_repeatable_deltas(link, event, payload);
  return &link == feeding_.get() ? handle_feed_event(event, payload, now) : Status();
}

Status Subscriber::handle_feed_event(pb::RelayEvent& event, std::string_view payload, TimePoint now) {
  if (event.has_delta() || event.has_compressed_deltas()) {
    if (!epoch_) return Error{ErrorCode::kEpochGap, "a delta precedes the first snapshot"};
    auto epochs = context_.verifier->verify_deltas(*epoch_, std::move(event), payload);
    return epochs ? install_epochs(*feeding_, *std::move(epochs)) : epochs.error();
  }
  if (event.has_snapshot_chunk()) return handle_chunk(event.snapshot_chunk(), payload, now);
  if (event.has_merged_delta()) return handle_merged_delta(std::move(*event.mutable_merged_delta()), now);
  if (event.has_report_held_epoch()) {
    pb::SubscriberRequest request;
    request.set_held_epoch(get_held().epoch);
    send_request(std::move(request));
    return {};
  }
  if (event.has_beacon_request() && notices_) {
    pb::SubscriberRequest request;
    request.mutable_notice()->set_beacon(true);
    send_request(std::move(request));
    return {};
  }
  if (event.has_history_page()) {
    deliver_history_page(std::move(event));
    return {};
  }
  effects_.emplace_back(effect::DeliverEvent{std::move(event)});
  return {};
}

Status Subscriber::handle_chunk(const pb::SnapshotChunk& chunk, std::string_view payload, TimePoint now) {
  if (chunk.has_interest() != (interest_ != nullptr) || (is_snapshot_abandoned_ && chunk.chunk_index() != 0)) {
    effects_.emplace_back(effect::SetLinkExpensive{feeding_->get_id(), false});
    return {};
  }
  if (chunk.chunk_index() == 0) {
    verify_chunk_ = context_.verifier->start_snapshot(hello_.sections(), get_held().records, payload);
    is_snapshot_abandoned_ = false;
  }
  feeding_->handle_chunk(now);
  if (!verify_chunk_) {
    return Error{ErrorCode::kMalformedSnapshot,
                 fmt::format("a snapshot starts with chunk_index {}", chunk.chunk_index())};
  }
  effects_.emplace_back(effect::SetLinkExpensive{feeding_->get_id(), !chunk.is_last()});
  auto epoch = verify_chunk_(chunk, payload);
  if (!epoch) return epoch.error();
  if (!*epoch) return {};
  verify_chunk_ = nullptr;
  return stage_epoch(*epoch, now);
}

// Its base is the last epoch that the feeding link has delivered, which a mirror may have overtaken.
Status Subscriber::handle_merged_delta(pb::EpochDelta delta, TimePoint now) {
  const bool is_overtaken = feeding_->may_repeat_epochs() && feeding_->get_received_epoch() < get_held().epoch;
  if (feeding_->may_repeat_epochs() && delta.epoch() <= get_held().epoch) {
    feeding_->record_received_epoch(delta.epoch());
    return {};
  }
  const Result<VerifiedEpochPtr> epoch = verify_merged_delta(get_held(), std::move(delta));
  if (epoch) return install_after_gap(*epoch, now);
  if (!is_overtaken) return epoch.error();
  // It omits a record that the gap has changed and reverted, and the held epoch lies between the two.
  return Error{ErrorCode::kEpochGap, fmt::format("a merged delta does not apply to epoch {}", get_held().epoch)};
}

Status Subscriber::install_after_gap(const VerifiedEpochPtr& epoch, TimePoint now) {
  if (epoch->state.epoch <= get_held().epoch) {
    feeding_->record_received_epoch(epoch->state.epoch);
    if (feeding_->may_repeat_epochs()) return {};  // A mirror was faster.
    return Error{ErrorCode::kEpochRegression, fmt::format("received epoch {} after epoch {}",
                                                          uint64_t{epoch->state.epoch}, uint64_t{get_held().epoch})};
  }
  // Any other epoch has the held one as its parent, by its hash.
  if (Status status =
          check_generation_order(read_generation(get_held().records), read_generation(epoch->state.records));
      !status) {
    return status;
  }
  if (timing_.keeps_standby) context_.relays.update_from_map(epoch->state);
  if (epoch->merged_delta) {
    // It descends from the held epoch, so the confirmations remain valid, but it may have skipped a pending one.
    feeding_->expedite_request();
  } else {
    feeding_->handle_snapshot();
    if (standby_) standby_->handle_snapshot();
    confirmation_time_ = kNeverConfirmed;
    update_status(now);
  }
  overtaken_epochs_.clear();
  return install_epochs(*feeding_, std::make_shared<const std::vector<VerifiedEpochPtr>>(1, epoch));
}

Status Subscriber::install_epochs(SubscriberLink& link, EpochBatch epochs) {
  CHECK_INVARIANT(epochs->front()->state.epoch > get_held().epoch ||
                  (epochs->front()->state.epoch == get_held().epoch &&
                   get_interest_id(epochs->front()->state.interest) != get_interest_id(get_held().interest)));
  const bool is_feeding = &link == feeding_.get();
  SubscriberLink* other_link = (is_feeding ? standby_ : feeding_).get();
  for (const VerifiedEpochPtr& epoch : *epochs) {
    if (Status status = link.handle_epoch(epoch->state); !status) return status;
    // A link to another branch confirms nothing, and is replaced when its relay fails to pass the held epoch.
    if (other_link != nullptr) std::ignore = other_link->handle_epoch(epoch->state);
  }
  if (is_feeding) {
    link.record_received_epoch(epochs->back()->state.epoch);
  } else {
    link.record_announced_epoch(epochs->back()->state.epoch);
    record_overtaken_epoch(get_held());
  }
  epoch_ = epochs->back();
  effects_.emplace_back(effect::DeliverEpochs{std::move(epochs)});
  return {};
}

void Subscriber::start_feed(std::string_view cause, TimePoint now) {
  verify_chunk_ = nullptr;
  staged_epoch_ = nullptr;
  notice_time_ = now;
  schedule_.record_feed_start(now);
  effects_.emplace_back(effect::ReportFeedStart{{feeding_->get_endpoint(), cause}});
  unsent_queries_.merge(requested_queries_);
  send_history_queries();
}

void Subscriber::deliver_history_page(pb::RelayEvent event) {
  if (requested_queries_.erase(event.history_page().query()) == 0) return;
  send_history_queries();
  effects_.emplace_back(effect::DeliverEvent{std::move(event)});
}

void Subscriber::send_history_queries() {
  while (is_connected() && !unsent_queries_.empty() && requested_queries_.size() < kMaxPastEpochRequests) {
    pb::SubscriberRequest request;
    *request.mutable_get_history() = *unsent_queries_.begin();
    requested_queries_.insert(unsent_queries_.extract(unsent_queries_.begin()));
    send_request(std::move(request));
  }
}

void Subscriber::send_confirmation_requests(TimePoint now, TimePoint due_time) {
  for (SubscriberLink* link : {feeding_.get(), standby_.get()}) {
    if (link == nullptr || get_next_request_time(*link, now) > due_time) continue;
    pb::SubscriberRequest request = link->start_request(get_barrier_time(*link, now), get_held(), now);
    if (hello_.mark().epoch() > get_held().epoch)
      *request.mutable_confirmation_request()->mutable_mark() = hello_.mark();
    effects_.emplace_back(effect::SendRequest{link->get_id(), std::move(request)});
  }
}

TimePoint Subscriber::get_barrier_time(const SubscriberLink& link, TimePoint now) const {
  return &link == feeding_.get() ? barrier_time_ : failover_detector_.get_barrier_time(now);
}

TimePoint Subscriber::get_next_request_time(const SubscriberLink& link, TimePoint now) const {
  const bool is_feeding = &link == feeding_.get();
  return link.get_next_request_time(is_feeding, get_barrier_time(link, now), (is_feeding ? standby_ : feeding_).get(),
                                    now);
}

void Subscriber::update_state(TimePoint now) {
  CHECK_INVARIANT(is_connected() || !standby_);
  update_interest();
  update_status(now);
  failover_detector_.observe_links(feeding_.get(), has_standby() ? standby_.get() : nullptr, now);
  update_mirror(now);
  schedule_.set_goal(find_goal(now), now);
  schedule_.set_on_fallback(is_on_fallback(), now);
  if (is_connected() && !is_feed_suspect(now)) schedule_.record_confirmation(feeding_->get_confirmation_time());
  update_deadline(now);
}

void Subscriber::update_status(TimePoint now) {
  if (is_connected()) {
    confirmation_time_ = std::max(confirmation_time_, feeding_->get_confirmation_time());
    if (standby_) confirmation_time_ = std::max(confirmation_time_, standby_->get_confirmation_time());
  } else {
    // The next relay may be of another branch, such as a restored one.
    confirmation_time_ = kNeverConfirmed;
  }
  const SubscriberStatus status{
      .is_connected = is_connected(),
      .has_caught_up = is_connected() && epoch_ && epoch_->state.epoch >= feeding_->get_announced_epoch(),
      .is_stale = is_stale(confirmation_time_, now),
      .confirmation_time = confirmation_time_};
  if (status == status_) return;
  if (status_.is_stale && !status.is_stale) notice_time_ = now;
  effects_.emplace_back(status_ = status);
}

void Subscriber::update_deadline(TimePoint now) {
  TimePoint time = std::min(schedule_.get_attempt_time(attempts_.size()), failover_detector_.get_deadline(now));
  const auto add_if_future = [&](TimePoint other) { time = other > now ? std::min(time, other) : time; };
  for (const LinkPtr& attempt : attempts_) time = std::min(time, get_timeout_time(*attempt));
  for (const SubscriberLink* link : {feeding_.get(), standby_.get()}) {
    if (link == nullptr) continue;
    const bool is_feeding = link == feeding_.get();
    time = std::min({time, get_timeout_time(*link), get_next_request_time(*link, now)});
    add_if_future(link->get_silence_time());
    if (link->is_admitted()) add_if_future(is_feeding ? link->get_suspect_time(true) : get_standby_suspect_time(now));
  }
  add_if_future(get_outage_time());
  add_if_future(get_standby_trial_end_time(now));
  if (is_connected()) time = std::min(time, rebalance_ ? rebalance_->end_time : schedule_.get_rebalance_time());
  if (is_standby_obsolete(now) || can_complete_rebalance(now)) time = now;
  if (schedule_.get_goal() == Goal::kNone && !attempts_.empty()) time = now;
  if (!status_.is_stale) time = std::min(time, confirmation_time_ + kMaxFreshAge);
  if (notices_ && status_.has_caught_up) time = std::min(time, notice_time_);
  deadline_ = std::max(time, now);
}

std::pair<TimePoint, TimePoint> Subscriber::get_link_confirmation_times() const {
  return {feeding_ ? feeding_->get_confirmation_time() : kNeverConfirmed,
          standby_ ? standby_->get_confirmation_time() : kNeverConfirmed};
}

const EpochState& Subscriber::get_held() const {
  if (epoch_) return epoch_->state;
  const os::ForkBlocker fork_blocker;
  static const auto* const no_epoch = new EpochState;  // Never destroyed: an exit handler may use the library.
  return *no_epoch;
}

}  // namespace clustermap::feed
