#pragma once

#include <filesystem>
#include <span>

#include "lineage.h"
#include "repeated_restrictions.h"

// What a restore takes from the members that know more than its source: every withdrawal of access, and nothing that
// moves data.
namespace clustermap::server {

struct SurvivingRecords {
  RecordSet records;
  CommandIndex command_index;
  CommandIndex chosen_index;  // Another leader may have replaced the commands after this one.
  bool has_published_sections = true;
  uint64_t epoch = 0;  // Unless it has only tokens. For the source, the last sealed one.
  std::filesystem::path path{};
  RepeatedRestrictions repetitions{};
};

struct RestoredState {
  SurvivingRecords source;
  RecordSet records;  // Those of `source`, or with the published ones of a cache.
  std::optional<uint64_t> cache_epoch;
  const store::History& history;  // Of `source`.
  bool has_unsealed_epoch;        // `source` has published writes after its last sealed epoch.
};

struct LaterRestrictions {
  Writes writes;
  std::vector<std::string> descriptions;  // Of each kind of record that `writes` change, for the operator.
  RestoreInputs inputs;
  Writes start_state_writes;   // System records that only a later restore reads.
  CacheLineage cache_lineage;  // Of the new history, without `first_epoch`.
};

// Returns the writes that give each token, client and agent of `restored` its newest surviving state, add the later
// blocklist entries, and clear the keys of daemons that were replaced or removed. `survivors` descend from the source's
// bootstrap, and include at most one store of each history. Each of `unrelated_maps` supplies only its blocklist.
// `first_index` is that of the new history. Throws std::runtime_error if a store is ambiguous.
LaterRestrictions find_later_restrictions(const RestoredState& restored, std::span<const SurvivingRecords> survivors,
                                          std::span<const RecordSet> unrelated_maps, CommandIndex first_index,
                                          int64_t time_ms);

}  // namespace clustermap::server
