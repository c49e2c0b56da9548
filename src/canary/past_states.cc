#include "canary/past_states.h"

#include <fmt/format.h>

#include "client/past/map_rewinder.h"
#include "protocol/past_epoch.h"

namespace clustermap::canary {
namespace {

constexpr uint64_t kSearchWindowEpochs = 256;

// Passes the answer to `on_page`, or an error to `on_done`.
void read_page(ReplicaClient& replica, const pb::HistoryQuery& query, const StateHandler& on_done,
               const std::function<void(const pb::HistoryPage&)>& on_page) {
  pb::ReplicaRequest request;
  *request.mutable_get_epochs() = query;
  replica.send_request(std::move(request), [=](const pb::ReplicaEvent& reply) {
    if (!reply.has_epochs()) return on_done(Error{parse_error_code(reply.error().code()), reply.error().message()});
    on_page(reply.epochs());
  });
}

Error make_missing_epoch_error(uint64_t epoch) {
  return {ErrorCode::kNotFound, fmt::format("the replica does not retain epoch {}", epoch)};
}

void continue_rewind(ReplicaClient& replica, const std::shared_ptr<client::MapRewinder>& rewinder,
                     const StateHandler& on_done) {
  const pb::HistoryQuery query = rewinder->make_query();
  read_page(replica, query, on_done, [=, &replica](const pb::HistoryPage& page) {
    if (page.rewound_count() == 0) return on_done(make_missing_epoch_error(query.first_epoch()));
    const Result<feed::VerifiedEpochPtr> epoch = rewinder->add_page(page);
    if (!epoch) return on_done(epoch.error());
    *epoch ? on_done((*epoch)->state) : continue_rewind(replica, rewinder, on_done);
  });
}

// Reads windows of epochs from the newest to the oldest, and the pages of each window in ascending order.
struct WriteSearch {
  WriteSearch(std::string searched_key, uint64_t window_last_epoch)
      : key(std::move(searched_key)),
        last_epoch(window_last_epoch),
        first_epoch(last_epoch - std::min(last_epoch, kSearchWindowEpochs) + 1) {}

  std::string key;
  uint64_t last_epoch;
  uint64_t first_epoch;
  uint64_t next_epoch = first_epoch;
  uint64_t write_epoch = 0;
};

void continue_search(ReplicaClient& replica, WriteSearch search, const StateHandler& on_done) {
  if (search.next_epoch > search.last_epoch) {
    if (search.write_epoch > 1) return load_past_state(replica, search.write_epoch - 1, on_done);
    if (search.first_epoch <= 1) return on_done(make_missing_epoch_error(0));
    search = WriteSearch(search.key, search.first_epoch - 1);
  }
  const pb::HistoryQuery query =
      make_history_query(search.next_epoch, search.last_epoch - search.next_epoch + 1, kPublishedSections);
  read_page(replica, query, on_done, [=, &replica](const pb::HistoryPage& page) {
    WriteSearch next = search;
    if (page.deltas().empty()) {
      if (page.oldest_epoch() <= next.next_epoch || page.oldest_epoch() > next.last_epoch) {
        return on_done(make_missing_epoch_error(next.next_epoch));
      }
      next.next_epoch = page.oldest_epoch();
    }
    for (const pb::EpochDelta& delta : page.deltas()) {
      if (std::ranges::count(delta.writes(), next.key, &pb::Write::key) > 0) next.write_epoch = delta.epoch();
      ++next.next_epoch;
    }
    continue_search(replica, std::move(next), on_done);
  });
}

}  // namespace

void load_past_state(ReplicaClient& replica, EpochNumber epoch, const StateHandler& on_done) {
  const pb::HistoryQuery query = make_history_query(epoch, 1, kPublishedSections);
  read_page(replica, query, on_done, [=, &replica](const pb::HistoryPage& page) {
    const EpochState& newest = replica.get_state();
    if (page.deltas().empty() || newest.epoch <= epoch) return on_done(make_missing_epoch_error(epoch));
    continue_rewind(replica,
                    std::make_shared<client::MapRewinder>(page.deltas(0), kPublishedSections,
                                                          client::make_map(newest, std::nullopt)),
                    on_done);
  });
}

void load_state_before_write(ReplicaClient& replica, const std::string& key, EpochNumber last_epoch,
                             const StateHandler& on_done) {
  continue_search(replica, WriteSearch(key, last_epoch), on_done);
}

}  // namespace clustermap::canary
