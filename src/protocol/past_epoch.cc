#include "protocol/past_epoch.h"

namespace clustermap {

std::optional<SectionDigests> get_section_digests(const pb::EpochDelta& delta) {
  SectionDigests digests{};
  if (delta.section_digests_size() != std::ssize(digests)) return std::nullopt;
  for (size_t index = 0; index < digests.size(); ++index) {
    delta.section_digests(static_cast<int>(index)).copy(digests[index].data(), digests[index].size());
  }
  return digests;
}

pb::HistoryQuery make_history_query(EpochNumber first_epoch, uint64_t limit, SectionMask sections) {
  pb::HistoryQuery query;
  query.set_first_epoch(first_epoch);
  query.set_limit(std::min<uint64_t>(limit, UINT32_MAX));
  query.set_sections(sections);
  return query;
}

pb::HistoryQuery restrict_query(pb::HistoryQuery query, SectionMask permitted_sections) {
  const SectionMask sections = query.sections() & permitted_sections;
  query.set_sections(sections == 0 ? permitted_sections : sections);
  return query;
}

}  // namespace clustermap
