#include "feed/publisher/past_epoch_service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "protocol/past_epoch.h"

namespace clustermap::feed {
namespace {

constexpr size_t kMaxRequestsPerDownstream = 64;
constexpr size_t kMaxRequests = 1 << 16;
constexpr size_t kMaxUnsentBytes = 64 << 20;
constexpr size_t kMaxCachedPageBytes = 512 << 10;

pb::HistoryPage read_cached_page(const EpochHistory& history, const pb::HistoryQuery& query) {
  pb::HistoryPage page;
  for (size_t byte_count = 0; std::cmp_less(page.deltas_size(), query.limit()) && byte_count < kMaxCachedPageBytes;) {
    auto delta = history.find_past_delta(query.first_epoch() + page.deltas_size());
    if (!delta) break;
    byte_count += delta->ByteSizeLong();
    *page.add_deltas() = *std::move(delta);
  }
  return page;
}

}  // namespace

Status PastEpochService::request_epoch(Downstream& downstream, EpochNumber epoch) {
  return add_request(downstream, {downstream.id, make_history_query(epoch, 1), true});
}

Status PastEpochService::request_history(Downstream& downstream, const pb::HistoryQuery& query) {
  return add_request(downstream, {downstream.id, query, false});
}

Status PastEpochService::add_request(Downstream& downstream, const Request& request) {
  if (downstream.pending_past_epoch_count + downstream.control_frames.size() >= kMaxRequestsPerDownstream) {
    return Error{
        ErrorCode::kOverloaded,
        fmt::format("a connection may have at most {} unanswered requests for past epochs", kMaxRequestsPerDownstream)};
  }
  // A relay asks for thousands of recent epochs when it starts.
  const bool has_all_sections = restrict_query(request.query, downstream.sections).sections() == kPublishedSections;
  if (downstream.identity.kind == Identity::Kind::kRelay && has_all_sections && !request.query.rewinds()) {
    pb::HistoryPage page = read_cached_page(history_, request.query);
    if (!page.deltas().empty()) return send_answer(downstream, request, std::move(page));
  }
  if (requests_.size() >= kMaxRequests) {
    return Error{ErrorCode::kOverloaded,
                 fmt::format("the relay has {} unanswered requests for past epochs", kMaxRequests)};
  }
  ++downstream.pending_past_epoch_count;
  requests_.push_back(request);
  if (requests_.size() == 1) fetch_next_page();
  return {};
}

void PastEpochService::fetch_next_page() {
  // A downstream is authorized only up to this epoch. The upstream may have a later one that fences it.
  const EpochNumber newest_epoch = history_.get_newest_epoch();
  while (!requests_.empty() && (find_requester(requests_.front()) == nullptr || newest_epoch == 0 ||
                                requests_.front().query.first_epoch() > newest_epoch)) {
    pb::HistoryPage page;
    page.set_newest_epoch(newest_epoch);
    finish_request(newest_epoch == 0 ? Error{ErrorCode::kUnavailable, "the relay has no epoch yet"} : Result(page));
  }
  if (requests_.empty()) return;
  const Downstream& requester = *find_requester(requests_.front());
  pb::HistoryQuery query = limit_query(restrict_query(requests_.front().query, requester.sections), newest_epoch);
  // Subscribers that do not read their pages must not exhaust the memory that all share.
  if (requester.is_blocked || *unsent_bytes_ >= kMaxUnsentBytes / 2) query.set_limit(std::min(query.limit(), 1U));
  context_.upstream.read_history(query, [this](Result<pb::HistoryPage> page) {
    finish_request(std::move(page));
    fetch_next_page();
  });
}

void PastEpochService::finish_request(Result<pb::HistoryPage> page) {
  if (Downstream* downstream = find_requester(requests_.front())) {
    --downstream->pending_past_epoch_count;
    const Status status = send_answer(*downstream, requests_.front(), std::move(page));
    if (!status) disconnect_(*downstream, status.error());
  }
  requests_.pop_front();
}

Downstream* PastEpochService::find_requester(const Request& request) const {
  return context_.find_downstream(request.downstream_id, Downstream::Phase::kAdmitted);
}

Status PastEpochService::send_answer(Downstream& downstream, const Request& request, Result<pb::HistoryPage> page) {
  const EpochNumber epoch = request.query.first_epoch();
  if (!page) {
    const std::string message = fmt::format("cannot read epoch {}: {}", epoch, page.error().message);
    // A subscriber leaves a stale relay by itself if there is a better one, but must be made to leave a fresh one.
    if (!request.query.accepts_error() || !context_.upstream.is_stale()) return Error{ErrorCode::kUnavailable, message};
    if (log_bucket_.try_take_tokens(1, context_.host.get_time()))
      spdlog::info("history_read_failed reason={}", message);
    page = pb::HistoryPage();
    page->set_error(message);
  }
  if (*unsent_bytes_ >= kMaxUnsentBytes) {
    return Error{ErrorCode::kOverloaded, fmt::format("the relay holds {} bytes of unsent past epochs", *unsent_bytes_)};
  }
  pb::RelayEvent event;
  if (request.is_single_epoch) {
    event.mutable_past_epoch()->set_epoch(epoch);
    if (!page->deltas().empty()) event.mutable_past_epoch()->mutable_delta()->Swap(page->mutable_deltas(0));
  } else {
    *page->mutable_query() = request.query;
    event.mutable_history_page()->Swap(&*page);
  }
  const Frame frame = encode_event(event);
  *unsent_bytes_ += frame->size();
  const auto release_bytes = [frame, unsent_bytes = unsent_bytes_](const auto*) { *unsent_bytes -= frame->size(); };
  distributor_.send_frame(downstream, Frame(frame.get(), release_bytes));
  return {};
}

}  // namespace clustermap::feed
