#pragma once

#include "protocol/log.pb.h"
#include "protocol/worker.pb.h"

namespace clustermap {

// Moves the writes and the response of a successful APPLY into `result.outcome`.
inline void encode_outcome(pb::InvocationResult& result) {
  if (result.verdict() != pb::InvocationResult::OK) return;
  pb::Outcome outcome;
  outcome.mutable_writes()->Swap(result.mutable_writes());
  if (!result.response().empty()) outcome.mutable_response()->swap(*result.mutable_response());
  outcome.SerializeToString(result.mutable_outcome());
}

}  // namespace clustermap
