#pragma once

#include <deque>

#include "base/token_bucket.h"
#include "feed/publisher/distributor.h"

namespace clustermap::feed {

// Answers get_past_epoch and get_history. One request at a time reaches the upstream, whatever the number of
// downstreams.
class PastEpochService {
 public:
  using Disconnector = std::function<void(Downstream&, const Error&)>;

  PastEpochService(PublisherContext& context, const EpochHistory& history, Distributor& distributor,
                   Disconnector disconnect)
      : context_(context), history_(history), distributor_(distributor), disconnect_(std::move(disconnect)) {}

  // These return `overloaded` if too many requests are unanswered.
  Status request_epoch(Downstream& downstream, EpochNumber epoch);
  Status request_history(Downstream& downstream, const pb::HistoryQuery& query);

 private:
  struct Request {
    DownstreamId downstream_id;
    pb::HistoryQuery query;
    bool is_single_epoch;  // A get_past_epoch.
  };

  Status add_request(Downstream& downstream, const Request& request);
  void fetch_next_page();
  void finish_request(Result<pb::HistoryPage> page);
  Downstream* find_requester(const Request& request) const;
  Status send_answer(Downstream& downstream, const Request& request, Result<pb::HistoryPage> page);

  PublisherContext& context_;
  const EpochHistory& history_;
  Distributor& distributor_;
  Disconnector disconnect_;
  BasicTokenBucket<os::BootClock> log_bucket_{1, 10};
  std::deque<Request> requests_;  // The first is at the upstream.
  // Shared with the deleters of the answers, which may outlive this object.
  std::shared_ptr<size_t> unsent_bytes_ = std::make_shared<size_t>(0);
};

}  // namespace clustermap::feed
