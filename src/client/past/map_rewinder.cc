#include "client/past/map_rewinder.h"

#include <fmt/core.h>

#include "protocol/past_epoch.h"

namespace clustermap::client {

pb::HistoryQuery MapRewinder::make_query() const {
  pb::HistoryQuery query =
      make_history_query(last_read_epoch_ + 1, later_map_.get_epoch() - last_read_epoch_, sections_);
  query.set_rewinds(true);
  return query;
}

Result<VerifiedEpochPtr> MapRewinder::add_page(const pb::HistoryPage& page) {
  for (const std::string& encoded : page.previous_records()) {
    google::protobuf::Arena arena;
    auto& write_set = *google::protobuf::Arena::CreateMessage<pb::WriteSet>(&arena);
    if (!write_set.ParseFromString(encoded)) {
      return Error{ErrorCode::kMalformed,
                   fmt::format("previous_records of epoch {} are not a write set", last_read_epoch_ + 1)};
    }
    for (const pb::Write& write : write_set.writes()) {
      if (records_.find_record(write.key()) || absent_keys_.contains(write.key())) continue;
      if (write.has_value()) {
        records_.put_record(write.key(), write.value());
      } else {
        absent_keys_.insert(write.key());
      }
    }
  }
  last_read_epoch_ += page.rewound_count();
  const bool is_last_page = last_read_epoch_ >= later_map_.get_epoch();
  // The hash matches exactly when no record is missing.
  Result<EpochState> state = verify_records(is_last_page ? complete_records() : records_, sections_, delta_);
  if (state) return std::make_shared<const VerifiedEpoch>(*std::move(state), delta_);
  if (is_last_page) return state.error();
  return VerifiedEpochPtr();
}

// A record that no page had is unchanged in the later map.
RecordSet MapRewinder::complete_records() const {
  RecordSet records = later_map_.get_state().contents.records;
  for (const std::string& key : absent_keys_) records.delete_record(key);
  records_.scan_records({}, {}, [&records](std::string_view key, std::string_view value) {
    if (records.find_record(key) != value) records.put_record(key, value);
    return true;
  });
  return records;
}

}  // namespace clustermap::client
