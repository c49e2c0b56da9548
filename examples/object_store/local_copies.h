#pragma once

#include <mutex>

#include "journal.h"
#include "protocol.h"

namespace object_store {

// This daemon's copies of PGs. They obey the primary with the highest ballot. Thread-safe.
class LocalCopies {
 public:
  // Throws if `directory` belongs to another daemon.
  LocalCopies(clustermap::Client& client, DaemonId own_id, const std::filesystem::path& directory);

  // Call it before the first boot of this process, with a fresh map.
  void record_boot(const ClusterMap& map);
  // Call it after that boot, from which on the disk is in use even if it gets no PG.
  void record_completed_boot();
  // Call it for every update, in order. It does not wait for the disk.
  void record_map_update(const clustermap::EpochUpdate& update);
  // Takes a primary's request. Throws if that primary is outdated.
  Json handle_request(const Json& request);
  uint64_t count_bytes(PgId id);

 private:
  struct Lease {
    int64_t holder_id = -1;
    std::string holder_instance_id;
    Duration expiry_time{};
  };

  void record_first_use();
  Json read_objects(PgId id, const Json& names) const;
  const Json& get_copy(PgId id) const;
  Lease get_lease(PgId id) const;
  uint32_t get_pg_count(clustermap::PoolId pool_id) const;
  void split_copies(const ClusterMap& map, clustermap::PoolId pool_id);
  CopyInfo describe_copy(PgId id) const;

  clustermap::Client& client_;
  const DaemonId own_id_;
  std::mutex mutex_;
  // {"daemon_id", "instance_ids": {ID: true}, "created_epoch", "absent_after_epoch", "absences",
  //  "pg_counts": {POOL_ID: N}, "copies": {"POOL_ID.PG": {"ballot", "started_epoch", "objects"}}}
  Journal journal_;
  Epoch first_boot_epoch_ = 0;
  std::map<PgId, Lease> leases_;
  Lease forgotten_lease_;  // Stands for those that the previous process has granted.
  mutable std::mutex map_history_mutex_;
  MapHistory map_history_;
};

}  // namespace object_store
