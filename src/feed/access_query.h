#pragma once

#include <span>

#include "feed/admission.h"
#include "feed/freshness.h"
#include "records/epoch_state.h"

// A node whose epoch is unconfirmed may lack an acknowledged fence or revocation, as while the canary holds the feed.
// Before it admits a subscriber, it therefore asks a member. The answer has no record, because one of the withheld
// records would end the node. Without an answer the node is cut off, and decides by its own epoch. During a hold, the
// members also judge the sessions below them, which covers those that were admitted earlier or without an answer.
namespace clustermap::feed {

// How long a relay waits for a verdict. An agent waits longer, because its relay may do so.
inline constexpr Duration kRelayVerdictTimeout = std::chrono::milliseconds(1000);
inline constexpr Duration kAgentVerdictTimeout = std::chrono::milliseconds(1500);

// `epoch` is the sender's, which admits `identity`. The fences of `other_addresses` apply too.
pb::AccessQuery encode_access_query(const Identity& identity, EpochNumber epoch,
                                    std::span<const map::IpAddress> other_addresses = {});
// Returns AccessVerdict.refusal by `state`. It is empty unless `state` is newer than the epoch of `query`.
std::string find_access_refusal(const EpochState& state, const pb::AccessQuery& query);
// Returns the denial of a session that has the key of `identity`, if the withheld `state` fences or revokes it.
std::optional<Error> find_session_denial(const EpochState& state, const Identity& identity);
// The code is `blocklisted` or `revoked`.
Error decode_session_denial(const pb::SessionDenial& denial);

}  // namespace clustermap::feed
