#pragma once

#include <map>

#include "store/state_store.h"

namespace clustermap::server {

// The commands after a store's first restore that asked for a restriction which the restored map already had. They
// wrote nothing, so no version shows them to a later restore. Each map has the index of the last one, by its record's
// key.
struct RepeatedRestrictions {
  using CommandIndexes = std::map<std::string, uint64_t>;
  CommandIndexes fences;
  CommandIndexes assignments;
  CommandIndexes public_keys;
  CommandIndexes agent_keys;
  // 0, or the last command that the audit trail lacks. It may have repeated any restriction.
  uint64_t unaudited_index = 0;
  // The last `blocklist.remove` of each fence. It supersedes the unaudited repetitions of earlier histories.
  CommandIndexes lifted_fences{};
};

// Reads the audit trail, as far as it is retained and intact.
RepeatedRestrictions find_repeated_restrictions(const store::StateStore& store);

}  // namespace clustermap::server
