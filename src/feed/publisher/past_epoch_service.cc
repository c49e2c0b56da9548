#include "feed/publisher/past_epoch_service.h"

#include <fmt/format.h>

#include "protocol/past_epoch.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

constexpr size_t kMaxRequestsPerDownstream = 64;
constexpr size_t kMaxRequests = 1 << 16;
constexpr size_t kMaxUnsentBytes = 64 << 20;

SectionMask get_answered_sections(const RecordReader& records, const Downstream& downstream) {
  const bool gets_all_sections = downstream.protocol_version == kSubscriberProtocolVersion &&
                                 get_permitted_sections(records, downstream.identity) == kPublishedSections;
  return gets_all_sections ? kPublishedSections : downstream.sections;
}

}  // namespace

Status PastEpochService::request_epoch(Downstream& downstream, EpochNumber epoch) {
  if (downstream.pending_past_epoch_count + downstream.control_frames.size() >= kMaxRequestsPerDownstream) {
    return Error{
        ErrorCode::kOverloaded,
        fmt::format("a connection may have at most {} unanswered get_past_epoch requests", kMaxRequestsPerDownstream)};
  }
  // A relay asks for thousands of recent epochs when it starts.
  if (downstream.identity.kind == Identity::Kind::kRelay) {
    if (auto delta = history_.find_past_delta(epoch)) {
      return send_answer(downstream, epoch, Upstream::PastEpochs{{*std::move(delta)}});
    }
  }
  if (requests_.size() >= kMaxRequests) {
    return Error{ErrorCode::kOverloaded,
                 fmt::format("the relay has {} unanswered get_past_epoch requests", kMaxRequests)};
  }
  ++downstream.pending_past_epoch_count;
  requests_.push_back({downstream.id, epoch});
  if (requests_.size() == 1) fetch_next_epoch();
  return {};
}

void PastEpochService::fetch_next_epoch() {
  while (!requests_.empty() && find_requester(requests_.front()) == nullptr) requests_.pop_front();
  if (requests_.empty()) return;
  context_.upstream.read_epochs(requests_.front().epoch, 1, [this](const Result<Upstream::PastEpochs>& reply) {
    if (Downstream* downstream = find_requester(requests_.front())) {
      --downstream->pending_past_epoch_count;
      const Status status = send_answer(*downstream, requests_.front().epoch, reply);
      if (!status) disconnect_(*downstream, status.error());
    }
    requests_.pop_front();
    fetch_next_epoch();
  });
}

Downstream* PastEpochService::find_requester(const Request& request) const {
  return context_.find_downstream(request.downstream_id, Downstream::Phase::kAdmitted);
}

Status PastEpochService::send_answer(Downstream& downstream, EpochNumber epoch,
                                     const Result<Upstream::PastEpochs>& reply) {
  if (!reply) {
    return Error{ErrorCode::kUnavailable, fmt::format("cannot read epoch {}: {}", epoch, reply.error().message)};
  }
  if (*unsent_bytes_ >= kMaxUnsentBytes) {
    return Error{ErrorCode::kOverloaded, fmt::format("the relay holds {} bytes of unsent past epochs", *unsent_bytes_)};
  }
  pb::RelayEvent event;
  event.mutable_past_epoch()->set_epoch(epoch);
  if (!reply->deltas.empty() && reply->deltas.front().epoch() == epoch) {
    auto delta = filter_past_delta(reply->deltas.front(), get_answered_sections(context_.get_records(), downstream));
    if (!delta) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("the member that feeds this relay is too old to filter epoch {} by section", epoch)};
    }
    *event.mutable_past_epoch()->mutable_delta() = *std::move(delta);
  }
  const Frame frame = encode_event(event);
  *unsent_bytes_ += frame->size();
  const auto release_bytes = [frame, unsent_bytes = unsent_bytes_](const auto*) { *unsent_bytes -= frame->size(); };
  distributor_.send_frame(downstream, Frame(frame.get(), release_bytes));
  return {};
}

}  // namespace clustermap::feed
