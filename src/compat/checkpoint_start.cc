#include "compat/checkpoint_start.h"

#include <algorithm>

#include "base/section.h"

namespace clustermap::compat {

void raise_checkpoint_start(const pb::Invocation& invocation, Writes& writes) {
  if (!invocation.command().lacks_checkpoint()) return;
  add_write(writes, kCheckpointStartKey, std::to_string(invocation.command_index()));
  std::sort(writes.pointer_begin(), writes.pointer_end(),
            [](const pb::Write* left, const pb::Write* right) { return left->key() < right->key(); });
}

}  // namespace clustermap::compat
