#include "records/epoch_state.h"

namespace clustermap {

SectionDigests get_published_digests(const RecordSet& records) {
  return {records.get_section_digest(Section::kTopology), records.get_section_digest(Section::kPools),
          records.get_section_digest(Section::kAccess)};
}

Digest compute_epoch_digest(EpochNumber epoch, const SectionDigests& digests) {
  const std::string_view epoch_bytes(reinterpret_cast<const char*>(&epoch), sizeof epoch);
  return compute_sha256({epoch_bytes, to_view(digests[0]), to_view(digests[1]), to_view(digests[2])});
}

}  // namespace clustermap
