#pragma once

#include <set>

#include "config/config.h"
#include "protocol/epoch_codec.h"

namespace clustermap::server {

// What the source, the caches and the surviving files of a restore show of the members.
struct MemberEvidence {
  struct Member {
    uint64_t version = 0;
    std::string address;
    std::optional<bool> is_voter;  // A cache does not show it. No voter becomes a learner again.
  };

  // `voter_ids` is null for a cache.
  void add_members(const RecordSet& records, const std::set<MemberId>* voter_ids);

  std::map<MemberId, Member> members;
  std::map<MemberId, net::Endpoint> directory_members;  // Their own directories show their addition.
  std::set<MemberId> removed_ids;
  bool has_own_store = false;  // The restoring member's store is among the evidence.
};

// Returns the members of the restored cluster: the voters that this member last recorded, with the changes that it has
// missed, or those of config.toml if it has recorded none. Throws std::runtime_error if this member was removed, or if
// only config.toml gives the members and lists a removed one.
std::map<MemberId, net::Endpoint> choose_restored_members(const NodeConfig& config, const MemberEvidence& evidence);

}  // namespace clustermap::server
