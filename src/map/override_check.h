#pragma once

#include <optional>
#include <span>

#include "base/ids.h"
#include "base/record_reader.h"
#include "map/records_generated.h"

// Which daemons can be the override of a PG.
namespace clustermap::map {

// How much of its pool's rule and device class an override must obey.
enum class OverrideCheck { kAllDaemons, kActiveDaemons, kPinned };

struct OverrideViolation {
  enum class Kind { kPg, kSize, kMissingDaemon, kDeviceClass, kSite, kCopiesPerSite, kFailureDomain };

  Kind kind;
  DaemonId daemon_id = 0;  // From kMissingDaemon on.
};

std::optional<OverrideViolation> find_override_violation(const RecordReader& records, const fb::Pool& pool, uint32_t pg,
                                                         std::span<const DaemonId> daemon_ids, OverrideCheck check);

// Whether a cleanup of `pool` deletes `entry`.
bool is_override_obsolete(const RecordReader& records, const fb::Pool& pool, const fb::Override& entry);

}  // namespace clustermap::map
