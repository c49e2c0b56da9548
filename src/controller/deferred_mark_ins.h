#pragma once

#include <map>

#include "base/record_reader.h"
#include "controller/types.h"
#include "controller/usage_model.h"

namespace clustermap::controller {

// Whether the latest boot of `daemon` has left its mark-in to the capacity guard, and no flag forbids that now. See
// map/capacity_state.h.
bool awaits_mark_in(const RecordReader& records, const fb::Daemon& daemon);

// Plans the mark-ins of those daemons.
class DeferredMarkIns {
 public:
  // A new disk waits for its first status report, which has its capacity, unless that is overdue. `model` may be null.
  std::vector<PlannedCommand> list_commands(const RecordReader& records, const UsageModel* model, ServiceTime now);

 private:
  std::map<DaemonId, ServiceTime> boot_times_;  // As first seen here.
};

}  // namespace clustermap::controller
