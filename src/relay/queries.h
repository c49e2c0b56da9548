#pragma once

#include "protocol/relay_control.pb.h"
#include "relay/counters.h"
#include "relay/distributor.h"
#include "relay/subscriber_index.h"

namespace clustermap::relay {

// Answers a gateway. For a barrier, also asks the daemons that have not confirmed its epoch.
pb::RelayAnswer answer_query(const pb::RelayQuery& query, const SubscriberIndex& index, const Counters& counters,
                             Distributor& distributor);

}  // namespace clustermap::relay
