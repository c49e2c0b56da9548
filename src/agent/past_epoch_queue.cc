#include "agent/past_epoch_queue.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/agent_handshake.h"

namespace clustermap::agent {
namespace {

// Counts the requests of one subscriber that are at the relay, and its unsent answers.
constexpr size_t kMaxActiveCount = 8;
constexpr size_t kMaxForwardedCount = 32;
constexpr feed::Duration kThrottleDelay = std::chrono::milliseconds(10);

}  // namespace

Status PastEpochQueue::add_request(SubscriberId id, const pb::HistoryQuery& query, SectionMask permitted_sections,
                                   EpochNumber newest_epoch) {
  Requester& requester = requesters_[id];
  if (requester.queued_queries.size() + requester.forwarded_count + requester.answers.size() >=
      kMaxUnansweredPastEpochs) {
    return Error{ErrorCode::kOverloaded, fmt::format("a subscriber may have at most {} unanswered get_history requests",
                                                     kMaxUnansweredPastEpochs)};
  }
  if (query.first_epoch() > newest_epoch) {
    const auto page = std::make_shared<pb::HistoryPage>();
    page->set_newest_epoch(newest_epoch);
    requester.answers.push_back({query, page});
    return {};
  }
  requester.queued_queries.push_back({query, limit_query(restrict_query(query, permitted_sections), newest_epoch)});
  forward_requests();
  return {};
}

void PastEpochQueue::remove_subscriber(SubscriberId id) {
  requesters_.erase(id);
  for (auto& [query, ids] : forwarded_queries_) ids.erase(id);
}

std::set<SubscriberId> PastEpochQueue::handle_answer(const Answer& answer) {
  auto entry = forwarded_queries_.extract(answer->query());
  if (!entry) return {};
  std::set<SubscriberId> ids;
  for (const auto& [id, query] : entry.mapped()) {
    ids.insert(id);
    Requester& requester = requesters_.at(id);
    --requester.forwarded_count;
    requester.answers.push_back({query, answer});
  }
  forward_requests();
  return ids;
}

const PastEpochQueue::Delivery* PastEpochQueue::peek_answer(SubscriberId id) const {
  const auto entry = requesters_.find(id);
  return entry == requesters_.end() || entry->second.answers.empty() ? nullptr : &entry->second.answers.front();
}

void PastEpochQueue::pop_answer(SubscriberId id) {
  requesters_.at(id).answers.pop_front();
  forward_requests();
}

void PastEpochQueue::forward_requests() {
  while (forwarded_queries_.size() < kMaxForwardedCount) {
    const auto entry = find_next_requester();
    if (entry == requesters_.end()) return;
    const feed::TimePoint now = environment_.get_time();
    if (!rate_limit_.try_take_tokens(1, now)) {
      return environment_.schedule_timer(now + kThrottleDelay);
    }
    auto& [id, requester] = *entry;
    const auto [query, permitted_query] = requester.queued_queries.front();
    requester.queued_queries.pop_front();
    last_served_id_ = id;
    const auto [forwarded, is_new] = forwarded_queries_.try_emplace(permitted_query);
    forwarded->second.emplace(id, query);
    ++requester.forwarded_count;
    if (is_new) environment_.request_history(forwarded->first);
  }
}

std::map<SubscriberId, PastEpochQueue::Requester>::iterator PastEpochQueue::find_next_requester() {
  const auto is_ready = [](const auto& entry) {
    const Requester& requester = entry.second;
    return !requester.queued_queries.empty() && requester.forwarded_count + requester.answers.size() < kMaxActiveCount;
  };
  const auto entry = std::find_if(requesters_.upper_bound(last_served_id_), requesters_.end(), is_ready);
  return entry != requesters_.end() ? entry : std::ranges::find_if(requesters_, is_ready);
}

}  // namespace clustermap::agent
