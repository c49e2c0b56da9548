#include "relay/past_epoch_service.h"

#include <fmt/format.h>

namespace clustermap::relay {
namespace {

constexpr size_t kMaxRequestsPerSubscriber = 64;
constexpr size_t kMaxRequests = 1 << 16;
constexpr size_t kMaxUnsentBytes = 64 << 20;

}  // namespace

Status PastEpochService::request_epoch(Subscriber& subscriber, EpochNumber epoch) {
  if (subscriber.pending_past_epoch_count + subscriber.control_frames.size() >= kMaxRequestsPerSubscriber) {
    return Error{
        ErrorCode::kOverloaded,
        fmt::format("a connection may have at most {} unanswered get_past_epoch requests", kMaxRequestsPerSubscriber)};
  }
  if (requests_.size() >= kMaxRequests) {
    return Error{ErrorCode::kOverloaded,
                 fmt::format("the relay has {} unanswered get_past_epoch requests", kMaxRequests)};
  }
  ++subscriber.pending_past_epoch_count;
  requests_.push_back({subscriber.id, epoch});
  if (requests_.size() == 1) fetch_next_epoch();
  return {};
}

void PastEpochService::fetch_next_epoch() {
  while (!requests_.empty() && find_requester(requests_.front()) == nullptr) requests_.pop_front();
  if (requests_.empty()) return;
  pb::ReplicaRequest request;
  request.mutable_get_epochs()->set_first_epoch(requests_.front().epoch);
  request.mutable_get_epochs()->set_limit(1);
  replica_.send_request(std::move(request), [this](pb::ReplicaEvent& reply) {
    if (Subscriber* subscriber = find_requester(requests_.front())) {
      --subscriber->pending_past_epoch_count;
      const Status status = send_answer(*subscriber, requests_.front().epoch, reply);
      if (!status) distributor_.disconnect_subscriber(*subscriber, status.error());
    }
    requests_.pop_front();
    fetch_next_epoch();
  });
}

Subscriber* PastEpochService::find_requester(const Request& request) const {
  Subscriber* subscriber = connections_.find_subscriber(request.subscriber_id);
  return subscriber != nullptr && subscriber->phase == Subscriber::Phase::kAdmitted ? subscriber : nullptr;
}

Status PastEpochService::send_answer(Subscriber& subscriber, EpochNumber epoch, pb::ReplicaEvent& reply) {
  if (!reply.has_epochs()) {
    return Error{ErrorCode::kUnavailable, fmt::format("cannot read epoch {}: {}", epoch, reply.error().message())};
  }
  if (*unsent_bytes_ >= kMaxUnsentBytes) {
    return Error{ErrorCode::kOverloaded, fmt::format("the relay holds {} bytes of unsent past epochs", *unsent_bytes_)};
  }
  pb::RelayEvent event;
  event.mutable_past_epoch()->set_epoch(epoch);
  for (pb::EpochDelta& delta : *reply.mutable_epochs()->mutable_deltas()) {
    if (delta.epoch() == epoch) *event.mutable_past_epoch()->mutable_delta() = std::move(delta);
  }
  const Frame frame = encode_event(event);
  *unsent_bytes_ += frame->size();
  const auto release_bytes = [frame, unsent_bytes = unsent_bytes_](const auto*) { *unsent_bytes -= frame->size(); };
  distributor_.send_frame(subscriber, Frame(frame.get(), release_bytes));
  return {};
}

}  // namespace clustermap::relay
