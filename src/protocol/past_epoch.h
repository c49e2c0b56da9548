#pragma once

#include <map>
#include <set>
#include <tuple>

#include "protocol/epoch_codec.h"

// Deltas that come from the store, and carry `section_digests`.
namespace clustermap {

// Returns nullopt if the sender did not supply them.
std::optional<SectionDigests> get_section_digests(const pb::EpochDelta& delta);

struct HistoryQueryOrder {
  static auto get_key(const pb::HistoryQuery& query) {
    return std::tuple(query.first_epoch(), query.limit(), query.sections(), query.rewinds(),
                      query.accepts_quarantined_records(), query.accepts_error());
  }
  bool operator()(const pb::HistoryQuery& left, const pb::HistoryQuery& right) const {
    return get_key(left) < get_key(right);
  }
};
using HistoryQuerySet = std::set<pb::HistoryQuery, HistoryQueryOrder>;

// Collects the `quarantined_records` of pages.
class QuarantinedRecords {
 public:
  // Returns true if one of `records` is new.
  bool add_records(const Writes& records);
  bool is_empty() const { return values_.empty(); }
  bool contains(std::string_view key, std::string_view value) const;
  // The keys under which `records` have one of them.
  std::vector<std::string> list_keys(const RecordReader& records) const;

 private:
  std::multimap<std::string, std::string, std::less<>> values_;
};

// Returns the records with a value in the previous records and the deltas of `page`.
pb::WriteSet list_page_records(const pb::HistoryPage& page);

pb::HistoryQuery make_history_query(EpochNumber first_epoch, uint64_t limit, SectionMask sections = 0);

// Returns `query` with those of its sections that are in `permitted_sections`, or with all of these if there is none.
pb::HistoryQuery restrict_query(pb::HistoryQuery query, SectionMask permitted_sections);
// Returns `query` without the epochs after `last_epoch`, which must not precede its first.
pb::HistoryQuery limit_query(pb::HistoryQuery query, EpochNumber last_epoch);

}  // namespace clustermap
