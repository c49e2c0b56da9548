#pragma once

#include <map>

#include "base/ids.h"
#include "base/record_reader.h"
#include "protocol/local.pb.h"

namespace clustermap::controller {

// Finds the PGs that a conversion has pinned, and whose daemons break their pool's rule. Does no I/O.
class PinnedPgChecker {
 public:
  static constexpr uint32_t kMaxPlacementsPerCall = 4096;

  // Continues an endless pass over the pinned PGs. Call it about once per second.
  void check_pgs(const RecordReader& records);
  std::vector<pb::ReplicaStatus::Warning> list_warnings() const;

 private:
  struct PinnedPool {
    std::string name;
    std::vector<bool> is_violating;  // By pinned PG.
    uint32_t next_pg = 0;
  };

  std::map<PoolId, PinnedPool> pools_;
};

}  // namespace clustermap::controller
