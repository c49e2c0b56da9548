#pragma once

#include "feed/publisher/downstream.h"
#include "protocol/epoch_codec.h"

namespace clustermap::feed {

// The changes of several epochs as one delta, which replaces a snapshot for a downstream at the epoch before them.
class MergedDelta {
 public:
  // `digests` are those of the epoch that `delta` produces.
  MergedDelta(std::string base_hash, pb::EpochDelta delta, const SectionDigests& digests)
      : base_hash_(std::move(base_hash)), delta_(std::move(delta)), digests_(digests) {}

  EpochNumber get_epoch() const { return delta_.epoch(); }

  // Returns nullptr unless `downstream` can apply it.
  Frame find_frame(const Downstream& downstream) {
    if (!downstream.accepts_merged_delta || !downstream.needs_hash_check || downstream.cached_hash != base_hash_) {
      return nullptr;
    }
    Frame& frame = frames_[downstream.sections];
    if (frame) return frame;
    pb::RelayEvent event;
    *event.mutable_merged_delta() = filter_delta(delta_, digests_, downstream.sections);
    return frame = encode_event(event);
  }

 private:
  std::string base_hash_;
  pb::EpochDelta delta_;
  SectionDigests digests_;
  std::array<Frame, kPublishedSections + 1> frames_;  // By SectionMask.
};

}  // namespace clustermap::feed
