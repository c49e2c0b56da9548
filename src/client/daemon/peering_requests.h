#pragma once

#include <functional>
#include <map>

#include "clustermap/cluster_map.h"
#include "feed/freshness.h"
#include "map/placement.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::client {

// A decision about the temporary acting set of one PG, with the state on which it was made.
struct ActingRequest {
  PoolId pool_id = 0;
  Epoch epoch = 0;
  map::ActingSet change;  // With the sequence that it replaces.
  map::Placement placement;
  uint64_t change_count = 0;  // That sequence without its wraparound.
};

// `daemons` is nullopt for a removal. Throws ClientError as Client::request_acting_set() does.
ActingRequest make_acting_request(const ClusterMap& map, DaemonId daemon_id, PoolId pool_id, uint32_t pg,
                                  std::optional<map::DaemonList> daemons);
// Throws ClientError `invalid_argument` if `epoch` is after that of `newest_map`.
void check_alive_epoch(const ClusterMap& newest_map, Epoch epoch);

// Repeats a daemon's confirmations and acting set requests until the map shows or supersedes them. Does no I/O.
class PeeringRequests {
 public:
  using Sender = std::function<void(const pb::DaemonNotice&)>;
  static constexpr feed::Duration kPollInterval = std::chrono::milliseconds(100);
  static constexpr feed::Duration kRepeatInterval = std::chrono::seconds(1);

  PeeringRequests(DaemonId daemon_id, Sender sender) : daemon_id_(daemon_id), sender_(std::move(sender)) {}

  void confirm_alive(Epoch epoch);
  // Replaces a pending request for the same PG, unless that was decided on a later epoch.
  void add_request(ActingRequest request);

  bool has_pending_requests() const { return alive_epoch_ > 0 || !requests_.empty(); }
  // `map` is the newest. Call it after the first two functions, and every kPollInterval while requests are pending.
  // Sends nothing unless `can_send`.
  void send_due_requests(const ClusterMap& map, bool can_send, feed::TimePoint now);

 private:
  struct PendingRequest : ActingRequest {
    feed::TimePoint due_time = feed::TimePoint::min();
    bool is_sent = false;
    // Earlier decisions of this daemon that were sent, and may still be applied before this one.
    std::vector<map::ActingSet> replaced_changes{};
  };

  // Returns false if `request` is finished.
  static bool update_request(PendingRequest& request, const ClusterMap& map);

  DaemonId daemon_id_;
  Sender sender_;
  Epoch alive_epoch_ = 0;  // 0 unless a confirmation is pending.
  feed::TimePoint alive_due_time_;
  std::map<std::pair<PoolId, uint32_t>, PendingRequest> requests_;
};

}  // namespace clustermap::client
