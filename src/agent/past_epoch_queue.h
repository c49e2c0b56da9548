#pragma once

#include <deque>
#include <map>
#include <set>

#include "agent/environment.h"
#include "base/token_bucket.h"
#include "protocol/past_epoch.h"

namespace clustermap::agent {

// Forwards the subscribers' requests for past epochs in turn, within the relay's limits. It holds only a few answers
// for a subscriber that does not read them.
class PastEpochQueue {
 public:
  using Answer = std::shared_ptr<const pb::HistoryPage>;
  struct Delivery {
    pb::HistoryQuery query;  // As the subscriber sent it.
    Answer answer;
  };

  explicit PastEpochQueue(Environment& environment) : environment_(environment) {}

  // The answer, which may be ready at once, has no epoch after `newest_epoch`, for which the subscriber is authorized.
  // Returns `overloaded` if the subscriber has too many unanswered requests.
  Status add_request(SubscriberId id, const pb::HistoryQuery& query, SectionMask permitted_sections,
                     EpochNumber newest_epoch);
  void remove_subscriber(SubscriberId id);
  // Returns the subscribers that now have an answer.
  std::set<SubscriberId> handle_answer(const Answer& answer);
  // Returns nullptr if the subscriber has no answer.
  const Delivery* peek_answer(SubscriberId id) const;
  void pop_answer(SubscriberId id);
  void forward_requests();

 private:
  struct QueuedQuery {
    pb::HistoryQuery query;
    pb::HistoryQuery permitted_query;
  };

  struct Requester {
    std::deque<QueuedQuery> queued_queries;
    size_t forwarded_count = 0;
    std::deque<Delivery> answers;
  };

  static constexpr double kRequestsPerSecond = 4000;

  std::map<SubscriberId, Requester>::iterator find_next_requester();

  Environment& environment_;
  std::map<SubscriberId, Requester> requesters_;
  // For each query at the relay, the subscribers' own queries that it answers.
  std::map<pb::HistoryQuery, std::multimap<SubscriberId, pb::HistoryQuery>, HistoryQueryOrder> forwarded_queries_;
  SubscriberId last_served_id_ = 0;
  BasicTokenBucket<os::BootClock> rate_limit_{kRequestsPerSecond, kRequestsPerSecond / 10};
};

}  // namespace clustermap::agent
