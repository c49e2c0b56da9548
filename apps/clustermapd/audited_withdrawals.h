#pragma once

#include <set>

#include "lineage.h"
#include "store/state_store.h"

namespace clustermap::server {

// What an audit trail shows of a range of commands. No version tells a deletion from a creation in another history, or
// a daemon's replacement from its boot.
struct AuditedWithdrawals {
  std::set<std::string> record_keys;  // Of the revoked clients, removed agents, and removed or replaced daemons.
  bool has_all_record_keys = false;
  // The record key and the public key, in base64, of each `agent.add`, even outside of the range.
  std::set<std::pair<std::string, std::string>> agent_keys;
  bool has_all_agent_keys = false;
};

// Reads `history`, as far as it is retained and intact, unless `ranges` is empty.
AuditedWithdrawals find_audited_withdrawals(const store::History& history, const IndexRanges& ranges);

}  // namespace clustermap::server
