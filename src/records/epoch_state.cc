#include "records/epoch_state.h"

namespace clustermap {

SectionDigests get_published_digests(const RecordSet& records) {
  return {records.get_section_digest(Section::kTopology), records.get_section_digest(Section::kPools),
          records.get_section_digest(Section::kAccess)};
}

std::string compute_epoch_hash(EpochNumber epoch, const SectionDigests& digests) {
  const std::string_view epoch_bytes(reinterpret_cast<const char*>(&epoch), sizeof epoch);
  const Digest hash = compute_sha256({epoch_bytes, to_view(digests[0]), to_view(digests[1]), to_view(digests[2])});
  return std::string(to_view(hash));
}

}  // namespace clustermap
