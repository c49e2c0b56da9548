#include "client/past/past_map_loader.h"

namespace clustermap::client {

PastMapLoader::PastMapLoader(net::Poller& poller, int trial_program, Sender sender)
    : trials_(poller, trial_program),
      past_maps_(
          [this, sender = std::move(sender)](const pb::HistoryQuery& query) {
            unanswered_queries_.insert(query);
            sender(query);
          },
          &trials_),
      retry_timer_(poller) {}

void PastMapLoader::handle_page(const pb::HistoryPage& page, EpochRange safe_epochs, SectionMask sections,
                                const ClusterMap& map) {
  unanswered_queries_.erase(page.query());
  const bool is_retry_scheduled = past_maps_.has_postponed_requests();
  past_maps_.handle_page(page, safe_epochs, sections, map);
  if (is_retry_scheduled || !past_maps_.has_postponed_requests()) return;
  retry_timer_.start_at(net::Clock::now() + PastMaps::kRetryDelay, [this] { past_maps_.retry_requests(); });
}

}  // namespace clustermap::client
