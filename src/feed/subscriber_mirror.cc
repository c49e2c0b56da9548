// The part of Subscriber that takes epochs from its standby too. The deltas form one hash chain and a relay has only
// chosen epochs, so any relay may extend it, with or without quorum. See journal/rack-relays.md.
#include <algorithm>

#include "feed/subscriber.h"
#include "protocol/compression.h"
#include "protocol/framing.h"

namespace clustermap::feed {
namespace {

// A feeding link that is further behind its mirror is about to be replaced.
constexpr size_t kMaxOvertakenEpochs = 32;

}  // namespace

// A second copy is cheap inside a rack. Elsewhere it would double the load of a member, so it needs a reason.
void Subscriber::update_mirror(TimePoint now) {
  if (!has_standby() || !epoch_) return;
  const bool is_useful = context_.relays.is_rack_relay(standby_->get_endpoint()) || feeding_->is_relay_stale() ||
                         now >= feeding_->get_silence_time() || failover_detector_.is_feed_overdue(now);
  const bool is_enabled = is_useful && can_resume_from_held(*standby_);
  if (is_enabled == standby_->is_mirror()) return;
  standby_->set_mirror(is_enabled);
  // The standby may have failed since its announcement, and only an unanswered request starts a search.
  if (timing_.keeps_standby && failover_detector_.is_feed_overdue(now)) feeding_->expedite_request();
  standby_->permit_repeated_epochs();
  feeding_->permit_repeated_epochs();
  pb::SubscriberRequest request;
  request.mutable_mirror()->set_enabled(is_enabled);
  request.mutable_mirror()->set_epoch(get_held().epoch);
  request.mutable_mirror()->set_hash(get_held().hash);
  effects_.emplace_back(effect::SendRequest{standby_->get_id(), std::move(request)});
}

bool Subscriber::try_skip_delta(SubscriberLink& link, std::optional<EpochNumber> epoch) {
  if (!epoch || *epoch == get_held().epoch + 1) return false;
  // A mirror skips what its relay lacks, and such frames may still be in transit when it starts to feed.
  if (*epoch <= get_held().epoch && &link == feeding_.get()) {
    link.record_received_epoch(*epoch);
  } else {
    link.record_announced_epoch(*epoch);
  }
  return true;
}

Status Subscriber::handle_repeatable_deltas(SubscriberLink& link, pb::RelayEvent& event, std::string_view payload) {
  const auto handle_delta = [&](pb::RelayEvent& delta_event, std::string_view delta_payload) -> Status {
    if (try_skip_delta(link, delta_event.delta().epoch())) return {};
    auto epochs = context_.verifier->verify_deltas(*epoch_, std::move(delta_event), delta_payload);
    return epochs ? install_epochs(link, *std::move(epochs)) : epochs.error();
  };
  if (event.has_delta()) return handle_delta(event, payload);
  const std::string decompressed = decompress_bytes(event.compressed_deltas()).value_or("");
  std::string_view frames = decompressed;
  do {
    const auto frame = take_frame(frames);
    const std::string_view delta_payload = frame ? frame->value_or("") : "";
    if (try_skip_delta(link, find_delta_epoch(delta_payload))) continue;
    Status status;
    if (EpochBatch epochs = context_.verifier->try_verify_payload(*epoch_, delta_payload)) {
      status = install_epochs(link, std::move(epochs));
    } else if (pb::RelayEvent delta_event; parse_message(delta_payload, delta_event) && delta_event.has_delta()) {
      status = handle_delta(delta_event, delta_payload);
    } else {
      status = Error{ErrorCode::kMalformed, "compressed_deltas is not a compressed series of delta frames"};
    }
    if (!status) return status;
  } while (!frames.empty());
  return {};
}

void Subscriber::record_overtaken_epoch(const EpochState& state) {
  overtaken_epochs_.resize(kMaxOvertakenEpochs);
  auto& [epoch, hash] = overtaken_epochs_[state.epoch % kMaxOvertakenEpochs];
  epoch = state.epoch;
  hash = state.hash;
}

// The held epoch descends from that epoch, so it has every command that the confirmation covers.
void Subscriber::advance_confirmation(pb::Confirmation& confirmation) const {
  if (overtaken_epochs_.empty() || confirmation.hash().empty()) return;
  const auto& [epoch, hash] = overtaken_epochs_[confirmation.epoch() % kMaxOvertakenEpochs];
  if (epoch != confirmation.epoch() || hash != confirmation.hash()) return;
  confirmation.set_epoch(get_held().epoch);
  confirmation.set_hash(get_held().hash);
}

}  // namespace clustermap::feed
