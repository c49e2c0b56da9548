#pragma once

#include "base/record_reader.h"
#include "controller/types.h"
#include "controller/usage_model.h"

// The figures of a UsageModel that no later report may repeat, as those of a daemon that is down, are in the log. So
// they outlast a change of leader and a restart of all members.
namespace clustermap::controller {

// Returns the `previous` for a leader's first build_usage_model(). It has no daemon if nothing is stored.
UsageModel read_stored_usage(const RecordReader& records);

// Returns `usage.store` commands for some of the figures that differ much from the stored ones. `model` is that of
// `records`.
CommandBodies list_usage_updates(const RecordReader& records, const UsageModel& model);

}  // namespace clustermap::controller
