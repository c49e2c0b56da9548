#include "feed/subscriber_link.h"

#include <fmt/format.h>

#include "feed/notice_age.h"
#include "feed/position_table.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

// A relay that answers promptly gets this long to supply a snapshot, for which many subscribers may be queued.
constexpr Duration kMaxCatchUpDuration = 30s;
// The same while its chunks keep arriving: a map at the budget takes a slow host minutes.
constexpr Duration kMaxDownloadDuration = 10min;
// Bounds the load of a fleet that has lost quorum. A heartbeat announces its return.
constexpr Duration kStaleRequestInterval = 1s;
constexpr Duration kBarrierTimeout = 1s;
// A relay answers with its next write or within 40 ms. A busy one takes longer, so the timeout follows its answers.
constexpr Duration kMinAnswerTimeout = 100ms;
constexpr Duration kMaxAnswerTimeout = 400ms;
// Most elections end sooner. The holder of a missing epoch has then had it for long enough to accept a probe.
constexpr Duration kMinStaleDuration = kOverdueAge;

}  // namespace

TimePoint SubscriberLink::get_suspect_time(bool is_feeding) const {
  const Duration age = is_feeding ? timing_.suspect_age : kMaxFreshAge;
  if (is_feeding && !is_catching_up()) return get_confirmation_time() + age;
  const TimePoint time = std::max(relay_confirmation_time_, catch_up_start_time_);
  if (!is_feeding) return time + age;
  // Confirmations queue behind the chunks, and another relay would start the snapshot again.
  return std::max(std::min(time + age, catch_up_start_time_ + kMaxCatchUpDuration),
                  std::min(chunk_time_ + kMaxFreshAge, catch_up_start_time_ + kMaxDownloadDuration));
}

TimePoint SubscriberLink::get_outage_time() const {
  return is_relay_stale_ ? std::min(silence_time_, stale_time_ + kMinStaleDuration) : silence_time_;
}

Duration SubscriberLink::get_answer_timeout() const {
  return std::clamp(2 * peak_answer_delay_, kMinAnswerTimeout, kMaxAnswerTimeout);
}

void SubscriberLink::record_answer(TimePoint now) {
  const Duration delay = now - (std::exchange(silence_time_, TimePoint::max()) - get_answer_timeout());
  peak_answer_delay_ = std::clamp(delay, peak_answer_delay_ * 15 / 16, kMaxAnswerTimeout);
}

void SubscriberLink::mark_connected(TimePoint now) {
  phase_ = Phase::kAwaitingGreeting;
  last_input_time_ = now;
}

void SubscriberLink::start_hello(pb::SubscriberHello& hello, const pb::RelayEvent::Greeting& greeting,
                                 const EpochState& held, TimePoint now) {
  phase_ = Phase::kAwaitingAdmission;
  member_id_ = greeting.member_id();
  hello_time_ = now;
  is_request_urgent_ = false;
  request_epoch_ = received_epoch_ = held.epoch;
  hello.set_protocol_version(kSubscriberProtocolVersion);
  hello.set_epoch(held.epoch);
  hello.set_hash(held.hash);
  hello.set_nonce(record_request(held, now));
  hello.set_has_clock_nonces(true);
}

void SubscriberLink::handle_heartbeat(const pb::RelayEvent::Heartbeat& heartbeat, TimePoint now) {
  if (std::exchange(phase_, Phase::kAdmitted) != Phase::kAdmitted) start_catch_up(now);
  announced_epoch_ = heartbeat.epoch();
  overdue_epoch_ = heartbeat.overdue_epoch();
  if (!is_relay_stale_) stale_time_ = now;
  if (std::exchange(is_relay_stale_, heartbeat.cannot_confirm()) && !is_relay_stale_) expedite_request();
}

void SubscriberLink::start_catch_up(TimePoint now) {
  catch_up_start_time_ = now;
  catch_up_confirmation_time_ = get_confirmation_time();
}

void SubscriberLink::handle_chunk(TimePoint now) {
  if (!is_catching_up()) start_catch_up(now);
  chunk_time_ = now;
}

Status SubscriberLink::handle_confirmation(const pb::Confirmation& confirmation, const EpochState& held,
                                           TimePoint now) {
  if (confirmation.clock_ns() != 0) relay_clock_offset_ = decode_clock_reading(confirmation.clock_ns()) - now;
  if (confirmation.nonce() == barrier_nonce_) barrier_nonce_ = 0;
  is_relay_behind_ = confirmation.epoch() < request_epoch_;
  if (!confirmation.has_age_us() || confirmation.hash().empty()) return {};
  if (confirmation.nonce() > static_cast<uint64_t>(request_time_.time_since_epoch().count())) return {};
  const Duration age = std::chrono::microseconds(std::min<uint64_t>(confirmation.age_us(), 1ULL << 50));
  // A relay that stays behind the subscriber is of no use to it, whatever its age. A short lag is normal.
  if (confirmation.epoch() >= previous_request_epoch_) {
    relay_confirmation_time_ = std::max(relay_confirmation_time_, TimePoint(Duration(confirmation.nonce())) - age);
  }
  offered_epoch_ = confirmation.epoch();
  offered_time_ = TimePoint(Duration(confirmation.nonce())) - age;
  const bool matches = freshness_.handle_confirmation(
      {confirmation.nonce(), confirmation.epoch(), confirmation.hash(), age}, held.epoch, held.hash);
  return matches ? Status() : make_mismatch_error(held);
}

// A relay that stays behind would answer each request in vain.
void SubscriberLink::repeat_skipped_request(EpochNumber held_epoch) {
  if (held_epoch <= offered_epoch_) return;
  if (std::exchange(offered_time_, kNeverConfirmed) > get_confirmation_time() && !is_relay_behind_) expedite_request();
}

// A permanent standby is asked halfway between the requests to the feeding relay, and each relay as soon as the other
// is silent. The loss of both is then noticed within half of `refresh_age`, without a further request in steady state.
TimePoint SubscriberLink::get_refresh_time(bool is_feeding, const SubscriberLink* other_link, TimePoint now) const {
  TimePoint time =
      (is_feeding && !is_catching_up() ? get_confirmation_time() : relay_confirmation_time_) + timing_.refresh_age;
  if (!timing_.keeps_standby || other_link == nullptr) return time;
  if (!is_feeding && time > request_time_) {
    time += timing_.refresh_age / 3;
    if (request_time_ < other_link->request_time_)
      time = std::min(time, other_link->request_time_ + timing_.refresh_age / 2);
  }
  const TimePoint silence_time = other_link->silence_time_;
  return silence_time <= now && last_input_time_ < silence_time && silence_time_ == TimePoint::max()
             ? std::min(time, silence_time)
             : time;
}

TimePoint SubscriberLink::get_next_request_time(bool is_feeding, TimePoint barrier_time,
                                                const SubscriberLink* other_link, TimePoint now) const {
  if (!is_admitted()) return TimePoint::max();
  if (is_request_urgent_) return request_time_;
  const Duration interval = is_relay_stale_ ? kStaleRequestInterval : timing_.request_interval;
  const TimePoint time = std::max(request_time_ + interval, get_refresh_time(is_feeding, other_link, now));
  if (!needs_barrier(barrier_time)) return time;
  return barrier_nonce_ == 0 ? request_time_ : std::min(time, barrier_request_time_ + kBarrierTimeout);
}

pb::SubscriberRequest SubscriberLink::start_request(TimePoint barrier_time, const EpochState& held, TimePoint now) {
  pb::SubscriberRequest request;
  const uint64_t nonce = record_request(held, now);
  request.mutable_confirmation_request()->set_nonce(nonce);
  if (is_relay_behind_) *request.mutable_confirmation_request()->mutable_position() = make_position(held);
  if (relay_clock_offset_)
    request.mutable_confirmation_request()->set_min_relay_clock_ns(encode_clock_reading(now + *relay_clock_offset_));
  if (needs_barrier(barrier_time) && (barrier_nonce_ == 0 || now >= barrier_request_time_ + kBarrierTimeout)) {
    request.mutable_confirmation_request()->set_barrier(true);
    barrier_nonce_ = nonce;
    barrier_request_time_ = now;
  } else if (timing_.keeps_standby) {
    // The answer to a barrier request may wait for an election.
    silence_time_ = std::min(silence_time_, now + get_answer_timeout());
  }
  is_request_urgent_ = false;
  return request;
}

Error SubscriberLink::make_mismatch_error(const EpochState& held) {
  return {ErrorCode::kHashMismatch, fmt::format("the relay has another hash for epoch {}", uint64_t{held.epoch})};
}

// One barrier is requested for each `barrier_time`. If it fails, a later confirmation passes that time.
bool SubscriberLink::needs_barrier(TimePoint barrier_time) const {
  return barrier_request_time_ < barrier_time && relay_confirmation_time_ < barrier_time;
}

uint64_t SubscriberLink::record_request(const EpochState& held, TimePoint now) {
  request_time_ = std::max(request_time_, now);
  previous_request_epoch_ = std::exchange(request_epoch_, held.epoch);
  return freshness_.start_request(now);
}

}  // namespace clustermap::feed
