#pragma once

#include "protocol/epoch_codec.h"
#include "protocol/worker.pb.h"

namespace clustermap::compat {

// Adds to the ordered `writes` of an applied command what a member of release 0.5 adds if its leader has set
// Command.lacks_checkpoint, so that both releases compute the same result.
void raise_checkpoint_start(const pb::Invocation& invocation, Writes& writes);

}  // namespace clustermap::compat
