#pragma once

#include <set>

#include "protocol/command.pb.h"
#include "replica/context.h"

namespace clustermap::replica {

// Whether the WriteSet of `command` changes nothing but revocations.
bool writes_only_revocations(const pb::Command& command);
// The keys that `command` puts on the deny list.
std::set<std::string> list_denied_keys(const pb::Command& command);
// Returns `would_lose_quorum` unless a majority of the voters is working and presents keys that stay permitted.
Status check_key_denial(const Context& context, const std::set<std::string>& denied_keys,
                        const std::function<bool(MemberId)>& has_working_disk);

}  // namespace clustermap::replica
