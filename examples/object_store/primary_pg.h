#pragma once

#include <clustermap/status_report.h>

#include <condition_variable>
#include <set>

#include "pg_connection.h"

namespace object_store {

// The primary of one PG during one interval. It peers, serves clients, renews its read lease, and backfills the daemons
// in `up` that are not acting. Thread-safe.
class PrimaryPg : public std::enable_shared_from_this<PrimaryPg> {
 public:
  PrimaryPg(clustermap::Client& client, LocalCopies& local_copies, const ClusterMap& map, PgId id, bool uses_leases)
      : pg_(client, local_copies, map, id), uses_leases_(uses_leases) {}

  // Its threads keep this object alive until they notice stop().
  void start();
  void stop();
  // From now on it asks the acting daemons for each request, so that its successor waits for no lease.
  void release_lease();
  // The interval lasts at least through `epoch`.
  void extend_interval(Epoch epoch) { last_epoch_ = epoch; }
  clustermap::PgStatus get_status();
  // The daemons that the last attempt to peer has missed.
  std::vector<DaemonId> list_blockers();

  // Takes a get or a put. Throws if the client should retry.
  Json handle_request(const Json& request, const clustermap::ClientCredentials& credentials);

 private:
  enum class State { kPeering, kActive, kClean, kStopped };

  State get_state();
  void set_state(State state);
  void set_blockers(std::vector<DaemonId> ids);
  // Calls `step` until it returns without an exception. Returns false if the interval ends first.
  bool retry_step(const char* name, Duration delay, const std::function<void()>& step);
  // Returns false if the interval has ended.
  bool sleep_unless_stopped(Duration duration);

  void run_interval();
  void renew_lease();
  // Throws unless every acting daemon accepts this primary.
  void request_lease(Duration duration);
  void check_lease();
  Authorization authorize_by_newest_map(const AccessRequest& request);
  void record_peer_epoch(DaemonId id, Epoch epoch);
  void advance_started_epoch();
  void backfill_copies();
  // Returns whether the copy lacked no more objects than the request had.
  bool push_objects(DaemonId target_id);
  void remove_stray_copy(DaemonId id);
  void write_object(const std::string& name, const Object& object);

  PgConnection pg_;
  std::timed_mutex request_mutex_;  // Requests run one at a time, so a read never sees an unacknowledged write.
  std::atomic<bool> uses_leases_;
  std::mutex lease_mutex_;  // Orders a release after the last renewal.
  std::atomic<Duration> lease_expiry_time_{};
  std::atomic<Epoch> last_epoch_ = pg_.map.get_epoch();
  std::atomic<Epoch> started_epoch_ = pg_.map.get_epoch();

  std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable condition_;
  State state_ = State::kPeering;
  std::vector<DaemonId> peered_ids_;  // The complete copies, while a PG that has peered cannot become active.
  std::vector<DaemonId> blocker_ids_;
  std::pair<Epoch, DaemonId>
      newest_peer_;  // The newest epoch that an acting daemon has answered with, and that daemon.
  std::map<DaemonId, std::set<std::string>> backfill_queues_;  // The objects that each target lacks.
};

}  // namespace object_store
