#pragma once

#include "protocol/epoch_codec.h"

namespace clustermap::server {

// A sandbox::WriteCheck. Runs each native step of protocol/quarantine.h, placement, and the admission of subscribers,
// on a map of only the records that `writes` put, so its cost is in proportion to them and no committed record can fail
// it. A deletion is never checked, because that is how a bad record is removed.
void check_writes(const Writes& writes);

}  // namespace clustermap::server
