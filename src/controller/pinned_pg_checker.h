#pragma once

#include <map>

#include "base/ids.h"
#include "base/record_reader.h"
#include "controller/pg_locator.h"
#include "protocol/local.pb.h"

namespace clustermap::controller {

// Finds the PGs that a conversion or an override has pinned, and whose daemons break their pool's rule or lack its
// device class. Does no I/O.
class PinnedPgChecker {
 public:
  static constexpr uint32_t kMaxPlacementsPerCall = 4096;

  // Continues an endless pass over the pinned PGs. Call it about once per second.
  void check_pgs(const RecordReader& records);
  std::vector<pb::ReplicaStatus::Warning> list_warnings() const;

 private:
  struct PinnedPool {
    std::string name;
    // By PG.
    std::vector<bool> is_pinned;
    std::vector<bool> is_violating;
    uint32_t next_pg = 0;
    bool has_pinned_pg = true;  // In the current pass.
  };

  // Continues an endless scan of the overrides, and adds the pools of the pinned ones.
  void find_pinned_overrides(const RecordReader& records);
  // Returns false once a whole pass has found no pinned PG.
  static bool check_pool(const RecordReader& records, PgLocator& locator, const fb::Pool& pool, PinnedPool& state,
                         size_t max_count);

  std::map<PoolId, PinnedPool> pools_;
  std::string next_override_key_;
};

}  // namespace clustermap::controller
