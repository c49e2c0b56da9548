#pragma once

#include "protocol/epoch_codec.h"
#include "protocol/store.pb.h"

// Each stored epoch has the values that it replaced, and a sample of the current records that advances cyclically
// through the key space. The first value of each key in the rows after epoch N is therefore its value in epoch N, and
// one cycle of rows has every key. No epoch pays for a checkpoint, and trimming an epoch affects no later one.
namespace clustermap::store {

// Sets `previous_records` and `next_sampled_key` of `stored`, unless `writes` replace over 16 MiB. `writes` lead from
// `previous` to `current`.
void add_previous_records(pb::StoredEpoch& stored, const Writes& writes, const RecordSet& previous,
                          const RecordSet& current, std::string_view first_sampled_key);

}  // namespace clustermap::store
