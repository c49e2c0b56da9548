#pragma once

#include "protocol/epoch_codec.h"

// Deltas that come from the store, and carry `section_digests`.
namespace clustermap {

// Returns nullopt if the sender did not supply them.
std::optional<SectionDigests> get_section_digests(const pb::EpochDelta& delta);

// Returns the part of `delta` for a receiver of `sections`, or nullopt if that needs digests which `delta` lacks.
std::optional<pb::EpochDelta> filter_past_delta(const pb::EpochDelta& delta, SectionMask sections);

}  // namespace clustermap
