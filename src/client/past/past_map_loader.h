#pragma once

#include "client/past/past_maps.h"
#include "client/trial/trial_queue.h"
#include "net/poller.h"

namespace clustermap::client {

// Runs PastMaps on `poller`: it retries postponed requests, and keeps each query until its page has arrived, so that
// the owner can repeat it on another connection. Not thread-safe.
class PastMapLoader {
 public:
  using Sender = std::function<void(const pb::HistoryQuery&)>;

  // `sender` may drop a query. `trial_program` is as for TrialQueue.
  PastMapLoader(net::Poller& poller, int trial_program, Sender sender);

  // These four have the contracts of the PastMaps methods of the same names.
  void record_map(const ClusterMap& map) { past_maps_.record_map(map); }
  void add_request(const PastMaps::Request& request) { past_maps_.add_request(request); }
  void restart_requests() { past_maps_.restart_requests(); }
  void handle_page(const pb::HistoryPage& page, EpochRange safe_epochs, SectionMask sections, const ClusterMap& map);

  const HistoryQuerySet& get_unanswered_queries() const { return unanswered_queries_; }

 private:
  TrialQueue trials_;
  PastMaps past_maps_;
  HistoryQuerySet unanswered_queries_;
  net::Poller::Timer retry_timer_;
};

}  // namespace clustermap::client
