#pragma once

#include <span>

#include "replica/server/recorded_tokens.h"
#include "replica/store_summary.h"

// A restore applies a store's unapplied log entries, because they may have been acknowledged. It must omit those that
// another input proves to have been replaced in a later ballot.
namespace clustermap::server {

// Inputs of one bootstrap, and of any of its histories.
struct ChosenStates {
  std::vector<const replica::StoreSummary*> stores;
  std::span<const replica::RecordedTokens> token_files;
  std::span<const EpochState> caches;
};

// Returns the position of the first entry in the tail of `store` that `chosen` contradicts, or that an earlier restore
// has omitted.
std::optional<pb::PaxosPosition> find_replaced_entry(const replica::StoreSummary& store, const ChosenStates& chosen);

}  // namespace clustermap::server
