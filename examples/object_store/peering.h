#pragma once

#include <set>

#include "pg_connection.h"

// Peering finds a copy with every acknowledged write of a PG, and makes the acting copies equal to it.
namespace object_store {

// The names in which two copies differ.
std::vector<std::string> list_differences(const Manifest& left, const Manifest& right);

// Peering needs an answer of some of these daemons.
struct MissingDaemonsError : std::runtime_error {
  MissingDaemonsError(const std::string& reason, std::vector<DaemonId> ids)
      : std::runtime_error(reason), daemon_ids(std::move(ids)) {}

  std::vector<DaemonId> daemon_ids;
};

// One attempt. Each function throws, with the reason, if the PG cannot become active yet.
class Peering {
 public:
  // The interval lasts at least through `last_epoch`.
  // `on_peered` takes the daemons with a complete copy, once no earlier interval can serve.
  Peering(PgConnection& pg, Epoch last_epoch, std::function<void(std::vector<DaemonId>)> on_peered)
      : pg_(pg), last_epoch_(last_epoch), on_peered_(std::move(on_peered)) {}

  // Returns the daemons outside the acting set that have objects of the PG.
  std::set<DaemonId> activate_pg();

 private:
  void query_copies(const std::vector<std::optional<DaemonId>>& daemons);
  DaemonId find_newest_copy() const;
  void select_object_sources();
  void request_acting_set(const std::vector<DaemonId>& ids) const;
  Json push_all_but_last_changes(DaemonId target_id);
  std::vector<clustermap::PgInterval> query_past_intervals();
  void query_lost_pool(Epoch creation_epoch);
  bool try_skip_past_intervals();
  ClusterMap fetch_retained_map(Epoch first_epoch) const;
  void query_all_daemons(Epoch first_known_epoch);
  std::map<DaemonId, bool> list_missing_daemons(Epoch first_epoch, const ClusterMap& first_known_map,
                                                const ClusterMap& map) const;
  uint32_t find_lowest_min_size(Epoch first_epoch, Epoch first_known_epoch) const;
  bool has_booted_before(DaemonId id, Epoch epoch) const;
  std::set<DaemonId> list_removed_daemons(Epoch first_epoch, const ClusterMap& first_known_map,
                                          const ClusterMap& map) const;
  bool has_imported_disk(DaemonId id, Epoch import_epoch) const;
  void check_interval(const clustermap::PgInterval& interval) const;
  std::vector<std::string> list_outdated_objects(DaemonId id) const;
  std::vector<DaemonId> choose_acting_set() const;
  std::vector<DaemonId> list_complete_copies() const;
  void wait_for_leases() const;
  void wait_for_alive_confirmation() const;

  PgConnection& pg_;
  const Epoch last_epoch_;
  std::function<void(std::vector<DaemonId>)> on_peered_;
  std::set<DaemonId> queried_ids_;
  std::map<DaemonId, std::string> query_errors_;
  std::map<DaemonId, CopyInfo> copies_;  // Of the daemons that have answered.
  // The objects with which the PG resumes, and a daemon that has each.
  Manifest manifest_;
  std::map<std::string, DaemonId> source_ids_;
};

}  // namespace object_store
