#pragma once

#include <set>
#include <tuple>

#include "protocol/epoch_codec.h"

// Deltas that come from the store, and carry `section_digests`.
namespace clustermap {

// Returns nullopt if the sender did not supply them.
std::optional<SectionDigests> get_section_digests(const pb::EpochDelta& delta);

struct HistoryQueryOrder {
  static auto get_key(const pb::HistoryQuery& query) {
    return std::tuple(query.first_epoch(), query.limit(), query.sections(), query.rewinds());
  }
  bool operator()(const pb::HistoryQuery& left, const pb::HistoryQuery& right) const {
    return get_key(left) < get_key(right);
  }
};
using HistoryQuerySet = std::set<pb::HistoryQuery, HistoryQueryOrder>;

pb::HistoryQuery make_history_query(EpochNumber first_epoch, uint64_t limit, SectionMask sections = 0);

// Returns `query` with those of its sections that are in `permitted_sections`, or with all of these if there is none.
pb::HistoryQuery restrict_query(pb::HistoryQuery query, SectionMask permitted_sections);

}  // namespace clustermap
