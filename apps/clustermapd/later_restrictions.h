#pragma once

#include <span>

#include "protocol/epoch_codec.h"

// What a restore takes from the members that know more than its source: every withdrawal of access, and nothing that
// moves data.
namespace clustermap::server {

struct SurvivingRecords {
  RecordSet records;
  CommandIndex command_index;
  EpochNumber epoch = 0;  // 0 if `records` lack the published sections.
};

struct LaterRestrictions {
  Writes writes;
  std::vector<std::string> descriptions;  // Of each kind of record that `writes` change, for the operator.
};

// Returns the writes that give each token, client and agent of `restored` its newest surviving state, add the later
// blocklist entries, and clear the keys of daemons that were replaced or removed. `restored.command_index` is that of
// the source, and `first_index` that of the new history.
LaterRestrictions find_later_restrictions(const SurvivingRecords& restored, std::span<const SurvivingRecords> survivors,
                                          CommandIndex first_index, int64_t time_ms);

}  // namespace clustermap::server
