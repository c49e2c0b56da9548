#pragma once

#include <map>
#include <tuple>

#include "feed/publisher/epoch_history.h"

namespace clustermap::feed {

// Compresses runs of consecutive deltas, once for all subscribers that lack the same run.
class DeltaCompressor {
 public:
  struct Batch {
    Frame frame;  // nullptr if the deltas are better sent as they are.
    EpochNumber last_epoch = 0;
    bool is_full = false;  // A later epoch would not extend it.
  };

  explicit DeltaCompressor(EpochHistory& history) : history_(history) {}

  // Returns a batch of the deltas from `first_epoch`, valid until the next call.
  const Batch& get_batch(EpochNumber first_epoch, SectionMask sections, bool may_reuse_suffixes = false);

 private:
  Batch encode_batch(EpochNumber first_epoch, SectionMask sections, bool may_reuse_suffixes);

  EpochHistory& history_;
  EpochNumber newest_epoch_ = 0;
  size_t added_bytes_ = 0;  // Since `batches_` was last pruned.
  std::map<std::tuple<EpochNumber, SectionMask, bool>, Batch> batches_;
};

}  // namespace clustermap::feed
