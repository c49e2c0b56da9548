#pragma once

#include "controller/past_placements.h"
#include "net/background_thread.h"
#include "replica_client/replica_client.h"

namespace clustermap::controller {

struct PastActingSet {
  map::DaemonList daemons;
  // The last epochs of the first and the last interval in which it was acting.
  EpochNumber first_end_epoch = 0;
  EpochNumber last_end_epoch = 0;
};

// Has every acting set of one PG whose interval ended in `first_epoch` or later, and before `end_epoch`.
struct ActingSetHistory {
  EpochNumber first_epoch = 0;
  EpochNumber end_epoch = 0;
  std::vector<PastActingSet> sets{};

  void add_set(const PastActingSet& set);
};
using ActingSetHistories = std::map<std::pair<uint32_t, uint32_t>, ActingSetHistory>;  // By pool id and PG.

// Reads the former acting sets of PGs from the epochs that the replica stores, backward and a page at a time.
class ActingSetReader {
 public:
  using RequestSender = std::function<void(pb::ReplicaRequest, ReplicaClient::ReplyHandler)>;
  // Gets nullopt if an epoch is trimmed or unreadable, or has a quarantined record.
  using ResultHandler = std::function<void(std::optional<ActingSetHistories>)>;

  // Computes the placements on `background`.
  ActingSetReader(net::BackgroundThread& background, RequestSender send_request)
      : background_(background), send_request_(std::move(send_request)) {}

  // Reads from the `first_epoch` of each of `pgs` up to the epoch of `state`.
  void read_acting_sets(const EpochState& state, std::map<PoolId, std::vector<PgSinceEpoch>> pgs,
                        ResultHandler on_result);

 private:
  struct Scan;
  using ScanPtr = std::shared_ptr<Scan>;

  void read_next_page(const ScanPtr& scan);
  void request_page(const ScanPtr& scan, bool rewinds, std::function<void(pb::HistoryPage)> on_page);

  net::BackgroundThread& background_;
  RequestSender send_request_;
};

}  // namespace clustermap::controller
