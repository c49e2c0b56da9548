#pragma once

#include "base/result.h"
#include "protocol/subscriber.pb.h"
#include "records/record_set.h"

// Omits from a delta the end of each value that equals the end of the value that it replaces. FlatBuffers puts a
// record's strings and keys last, and those rarely change and do not compress. See journal/direct-fleets.md.
namespace clustermap {

// `event` has a `delta`, and `parent_records` are those of the epoch before it. Both functions work in place.
// Returns the number of bytes omitted.
size_t omit_reused_suffixes(pb::RelayEvent& event, const RecordSet& parent_records);
// Returns `malformed` if `reused_suffix_sizes` does not match the writes or the records.
Status restore_reused_suffixes(pb::RelayEvent& event, const RecordSet& parent_records);

}  // namespace clustermap
