#pragma once

#include <map>
#include <set>

#include "lineage.h"
#include "store/state_store.h"

namespace clustermap::server {

// What a store's history shows of the clients, agents and daemons that existed when another history branched off. If a
// cache of that history lacks one of them, that history has deleted it.
class SharedCredentials {
 public:
  // `shared_ranges` are the commands that both histories have, and must not be empty. `later_epoch` is UINT64_MAX, or
  // an epoch that has none of them. Reads `history` as far as it is retained and intact.
  SharedCredentials(const store::History& history, const IndexRanges& shared_ranges, uint64_t later_epoch);

  // Returns false if the record `key` is known to be absent after the last shared command. `absence_index` is 0, or a
  // shared command after which it was absent.
  bool may_contain_key(const std::string& key, uint64_t absence_index) const;

 private:
  struct Change {
    uint64_t command_index = 0;
    bool is_deletion = false;
  };

  // Returns an epoch that follows every shared command.
  uint64_t read_audit_trail(const store::History& history, const IndexRanges& shared_ranges);
  void read_epochs(const store::History& history, uint64_t first_epoch);

  std::map<std::string, Change> last_changes_;  // The last shared command that can create or delete each record.
  uint64_t first_read_index_ = UINT64_MAX;      // `last_changes_` covers the shared commands from this one.
  std::set<std::string> later_keys_;            // The records that an epoch after the shared commands has created.
};

}  // namespace clustermap::server
