#pragma once

#include <string>

#include "base/ids.h"
#include "records/interest.h"

namespace clustermap {

using SectionDigests = std::array<Digest, kPublishedSectionCount>;

// The records of some sections as of one epoch. A copy takes constant time.
struct EpochState {
  EpochNumber epoch = 0;
  std::string hash;  // 32 bytes; empty in epoch 0.
  std::string parent_hash;
  SectionMask sections = kPublishedSections;
  SectionDigests digests{};  // Of every published section, also those that `sections` omits.
  RecordSet records;
  // Set if the map is filtered. `sections` is then kFilteredSections, so code that does not know the interest takes the
  // access section for missing, and never a record that was not fetched for absent.
  InterestPtr interest{};
  std::string proof{};  // See epoch_proof.h. Empty if the members or a forwarder supplied none.
};

SectionDigests get_published_digests(const RecordSet& records);

// SHA-256(epoch as little-endian uint64 | topology digest | pools digest | access digest).
Digest compute_epoch_digest(EpochNumber epoch, const SectionDigests& digests);
inline std::string compute_epoch_hash(EpochNumber epoch, const SectionDigests& digests) {
  return std::string(to_view(compute_epoch_digest(epoch, digests)));
}

}  // namespace clustermap
