#pragma once

#include "protocol/peer.pb.h"

namespace clustermap::compat {

// Fills in the release and the capabilities of a member of release 0.5, which declares neither. Leaves the status of
// any other release unchanged, so one of 0.4 or earlier has no capability.
void add_undeclared_release(pb::MemberStatus& status);

// Release 0.5 sends and reads no pb::MemberHealth, only MemberStatus.steady_sync_ms.
void add_sync_duration(pb::MemberStatus& status, const pb::MemberHealth& health);
pb::MemberHealth estimate_health(const pb::MemberStatus& status);

}  // namespace clustermap::compat
