// The part of Subscriber that follows a filtered map; see records/interest.h.
//
// It accepts only the ranges and snapshots of `interest_`, and changes that only while it holds a map of it, or has no
// connection. Each relay restarts from the held epoch when it learns of a change. The first range of the new interest
// therefore applies, whichever link delivers it, and no sequence of changes keeps the epoch from advancing.
#include <fmt/format.h>

#include "feed/subscriber.h"
#include "protocol/range_codec.h"

namespace clustermap::feed {
namespace {

// An agent that knows nothing of its subscribers yet starts with the whole map if the access section is no larger.
constexpr uint64_t kMaxUnfilteredAccessBytes = 4 << 20;

Result<VerifiedEpochPtr> verify_range(const EpochState& base, const pb::RangeDelta& range, const Interest& interest) {
  Result<Delta> delta = decode_range(base, range, interest);
  if (!delta) return delta.error();
  auto epoch = std::make_shared<VerifiedEpoch>(EpochState{}, *std::move(delta));
  if (const Status status = derive_epoch(base, *epoch->delta, epoch->state); !status) return status.error();
  return VerifiedEpochPtr(std::move(epoch));
}

}  // namespace

void Subscriber::request_interest(InterestPtr interest, TimePoint now) {
  requested_interest_ = std::move(interest);
  update_state(now);
}

void Subscriber::prepare_filtered_hello(SubscriberLink& link, const pb::RelayEvent::Greeting& greeting,
                                        pb::SubscriberHello& hello) {
  if (!hello_.has_agent_host()) return;
  link.set_can_filter(greeting.has_access_bytes());
  if (&link == feeding_.get()) {
    if (!epoch_ && !requested_interest_ && greeting.access_bytes() > kMaxUnfilteredAccessBytes)
      requested_interest_ = std::make_shared<const Interest>();
    const bool holds_whole_map = epoch_ && !is_filtered();
    interest_ = link.can_filter() && !holds_whole_map ? requested_interest_.value_or(get_held().interest) : nullptr;
  }
  hello.set_is_filtered(link.can_filter() && interest_);
  link.set_interest_id(hello.is_filtered() ? std::nullopt : std::optional<uint64_t>(0));
  if (can_resume_from_held(link)) return;
  hello.clear_epoch();
  hello.clear_hash();
}

bool Subscriber::can_resume_from_held(const SubscriberLink& link) const {
  return (link.get_interest_id() != 0) == is_filtered();
}

void Subscriber::update_interest() {
  if (!hello_.has_agent_host() || !is_connected()) return;
  const InterestPtr& interest = feeding_->can_filter() ? requested_interest_.value_or(interest_) : nullptr;
  const bool is_settled = epoch_ && get_interest_id(get_held().interest) == get_interest_id(interest_);
  // A standby that cannot filter would be no mirror, and each switch to it would cost the whole map.
  const bool keeps_whole_map = !is_filtered() && standby_ && !standby_->can_filter();
  if (get_interest_id(interest) != get_interest_id(interest_) &&
      (!feeding_->can_filter() || (is_settled && !keeps_whole_map))) {
    interest_ = interest;
    if (interest_ && !is_filtered()) filter_held_map();
  }
  for (SubscriberLink* link : {feeding_.get(), standby_.get()}) {
    if (link != nullptr && link->is_admitted() && link->can_filter()) send_interest(*link);
  }
  // A range may pass over the epoch of a confirmation, which then proves nothing.
  if (is_filtered()) feeding_->repeat_skipped_request(get_held().epoch);
}

void Subscriber::filter_held_map() {
  EpochState state = get_held();
  state.records = filter_records(state.records, *interest_);
  state.sections = kFilteredSections;
  state.interest = interest_;
  epoch_ = std::make_shared<const VerifiedEpoch>(std::move(state));
  effects_.emplace_back(effect::DeliverEpochs{std::make_shared<const std::vector<VerifiedEpochPtr>>(1, epoch_)});
}

void Subscriber::send_interest(SubscriberLink& link) {
  if (link.get_interest_id() == get_interest_id(interest_)) return;
  // What the relay has sent before it restarts from the held epoch may be installed too.
  if (link.get_interest_id()) link.permit_repeated_epochs();
  link.set_interest_id(get_interest_id(interest_));
  pb::SubscriberRequest request;
  pb::SetInterest& message = *request.mutable_set_interest();
  if (interest_) *message.mutable_interest() = encode_interest(*interest_);
  if (can_resume_from_held(link)) {
    message.set_epoch(get_held().epoch);
    message.set_hash(get_held().hash);
  }
  effects_.emplace_back(effect::SendRequest{link.get_id(), std::move(request)});
  if (&link != feeding_.get()) return;
  staged_epoch_ = nullptr;
  verify_chunk_ = nullptr;
  is_snapshot_abandoned_ = true;
}

Status Subscriber::handle_range(SubscriberLink& link, const pb::RangeDelta& range, TimePoint now) {
  const bool is_feeding = &link == feeding_.get();
  if (is_feeding && range.epoch() <= get_held().epoch) link.record_received_epoch(range.epoch());
  if (!is_feeding) link.record_announced_epoch(range.epoch());
  const bool is_staged = is_feeding && staged_epoch_;
  const EpochState& base = is_staged ? staged_epoch_->state : get_held();
  if (!interest_ || range.interest_id() != interest_->get_id() || !base.interest) return {};
  if (base.epoch < range.base_epoch() || base.epoch > range.epoch()) return {};
  if (base.interest->get_id() == range.interest_id() ? base.epoch == range.epoch() : !range.has_all_client_records())
    return {};

  const Result<VerifiedEpochPtr> epoch = verify_range(base, range, *interest_);
  if (!epoch && epoch.error().code == ErrorCode::kHashMismatch && base.epoch > range.base_epoch()) {
    // The relay may have received these epochs as one merged delta, which omits a change that they have reverted.
    return Error{ErrorCode::kEpochGap,
                 fmt::format("a range from epoch {} does not apply to epoch {}", range.base_epoch(), base.epoch)};
  }
  if (!epoch) return epoch.error();
  if (is_staged) return stage_epoch(std::make_shared<const VerifiedEpoch>((*epoch)->state), now);
  return install_epochs(link, std::make_shared<const std::vector<VerifiedEpochPtr>>(1, *epoch));
}

// The deltas of the whole map apply only to its staged snapshot. Any others were sent before the interest changed.
Status Subscriber::handle_unfiltered_deltas(const SubscriberLink& link, pb::RelayEvent& event, std::string_view payload,
                                            TimePoint now) {
  if (&link != feeding_.get() || !staged_epoch_ || staged_epoch_->state.interest) return {};
  if (event.has_merged_delta()) {
    const auto epoch = verify_merged_delta(staged_epoch_->state, std::move(*event.mutable_merged_delta()));
    return epoch ? stage_epoch(std::make_shared<const VerifiedEpoch>((*epoch)->state), now) : epoch.error();
  }
  const Result<EpochBatch> epochs = context_.verifier->verify_deltas(*staged_epoch_, std::move(event), payload);
  return epochs ? stage_epoch(std::make_shared<const VerifiedEpoch>((*epochs)->back()->state), now) : epochs.error();
}

// A filtered snapshot has no client records, so that all agents share it, and any snapshot may precede the held epoch.
Status Subscriber::stage_epoch(const VerifiedEpochPtr& epoch, TimePoint now) {
  const EpochState& held = get_held();
  const uint64_t interest_id = get_interest_id(interest_);
  const bool changes_interest = get_interest_id(held.interest) != interest_id;
  staged_epoch_ = nullptr;
  if (get_interest_id(epoch->state.interest) != interest_id || (changes_interest && epoch->state.epoch < held.epoch)) {
    staged_epoch_ = epoch;
    return {};
  }
  if (!changes_interest || epoch->state.epoch > held.epoch) return install_after_gap(epoch, now);
  if (epoch->state.hash != held.hash) {
    return Error{ErrorCode::kHashMismatch, fmt::format("the relay has another hash for epoch {}", held.epoch)};
  }
  return install_epochs(*feeding_, std::make_shared<const std::vector<VerifiedEpochPtr>>(1, epoch));
}

}  // namespace clustermap::feed
