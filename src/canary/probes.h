#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "protocol/epoch.pb.h"
#include "records/epoch_state.h"

// Runs the indexing in child processes, so that the caller survives whatever it does. An input fails if two children
// crash or overrun their CPU time on it; elapsed time counts for nothing. The functions block, and throw
// std::system_error if they cannot start a child.
namespace clustermap::canary {

// Of CPU time without progress to another record. The longest such work, for the largest map, takes about 30 ms.
inline constexpr std::chrono::milliseconds kCpuLimit{1000};

// Returns whether `process` returns in one child.
bool try_run_child(const std::function<void()>& process, std::chrono::milliseconds cpu_limit = kCpuLimit);

// Returns nullopt if `state` can be indexed. Otherwise returns the least key such that the records up to it fail, which
// is empty if the indexing fails without any record.
std::optional<std::string> find_poison_key(const EpochState& state);

// Returns the records in the deltas and the previous records of `page` that fail when each is indexed by itself.
pb::WriteSet list_poison_records(const pb::HistoryPage& page);

}  // namespace clustermap::canary
