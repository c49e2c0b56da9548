#include "gateway/history/epoch_read.h"

#include <algorithm>

#include "base/section.h"
#include "map/keys.h"

namespace clustermap::gateway {
namespace {

// A watch that lags by more than this lists again, which then costs less than each of its pages would.
constexpr size_t kMaxRewoundBytes = 32 << 20;

bool has_write(const pb::HistoryPage& page, const auto& predicate) {
  return std::ranges::any_of(
      page.deltas(), [&](const pb::EpochDelta& delta) { return std::ranges::any_of(delta.writes(), predicate); });
}

pb::ReplicaRequest make_rewind_request(EpochNumber first_epoch, uint64_t limit, SectionMask sections) {
  pb::ReplicaRequest request;
  pb::HistoryQuery& query = *request.mutable_get_epochs();
  query.set_first_epoch(first_epoch);
  query.set_limit(std::min<uint64_t>(limit, UINT32_MAX));
  query.set_sections(sections);
  query.set_rewinds(true);
  return request;
}

}  // namespace

std::optional<pb::ReplicaRequest> EpochRead::add_reply(pb::ReplicaEvent& result, pb::ReplicaEvent& reply) const {
  if (!result.has_epochs()) {
    result = std::move(reply);
    // The key of a pool has only its id, so the name of a deleted one needs the previous values too.
    const auto needs_previous_value = [this](const pb::Write& write) {
      return needs_previous_items || (!write.has_value() && write.key().starts_with(map::kPoolPrefix)) ||
             filter.needs_values(write.key());
    };
    if (!needs_changes || !has_write(result.epochs(), needs_previous_value)) return std::nullopt;
    return make_rewind_request(first_epoch, result.epochs().deltas_size(), kPublishedSections);
  }
  pb::HistoryPage& page = *result.mutable_epochs();
  pb::HistoryPage& rewind = *reply.mutable_epochs();
  if (page.rewound_count() == 0) {
    // The epochs may have been trimmed since the first reply. The next page starts where the previous values end.
    page.set_oldest_epoch(std::max(page.oldest_epoch(), rewind.oldest_epoch()));
    const int count = std::clamp<int>(static_cast<int>(rewind.rewound_count()), 1, page.deltas_size());
    page.mutable_deltas()->DeleteSubrange(count, page.deltas_size() - count);
  }
  for (std::string& section : *rewind.mutable_previous_records()) page.add_previous_records(std::move(section));
  page.set_rewound_count(page.rewound_count() + rewind.rewound_count());
  size_t rewound_bytes = 0;
  for (const std::string& section : page.previous_records()) rewound_bytes += section.size();
  if (rewind.rewound_count() == 0 || rewound_bytes > kMaxRewoundBytes || has_needed_records(page)) return std::nullopt;
  const EpochNumber next_epoch = first_epoch + page.rewound_count();
  return make_rewind_request(next_epoch, current_epoch + 1 - next_epoch, to_mask(Section::kAccess));
}

bool EpochRead::has_needed_records(const pb::HistoryPage& page) const {
  if (!has_write(page, [this](const pb::Write& write) { return filter.needs_values(write.key()); })) return true;
  return page.rewound_count() > 0 &&
         (!filter.needs_past_clients() || first_epoch + page.rewound_count() > current_epoch);
}

}  // namespace clustermap::gateway
