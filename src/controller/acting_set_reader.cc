#include "controller/acting_set_reader.h"

#include "protocol/past_epoch.h"
#include "protocol/quarantine.h"

namespace clustermap::controller {
namespace {

constexpr uint64_t kMaxPageEpochCount = 250;
constexpr std::array kPlacementSections{Section::kTopology, Section::kPools};

}  // namespace

void ActingSetHistory::add_set(const PastActingSet& set) {
  const auto known = std::ranges::find(sets, set.daemons, &PastActingSet::daemons);
  if (known == sets.end()) return sets.push_back(set);
  known->first_end_epoch = std::min(known->first_end_epoch, set.first_end_epoch);
  known->last_end_epoch = std::max(known->last_end_epoch, set.last_end_epoch);
}

// One thread at a time uses it.
struct ActingSetReader::Scan {
  // Moves back by `page_epoch_count`. Returns false unless the pages lead to `records`, and have no quarantined record.
  bool rewind_page(const pb::HistoryPage& delta_page, const pb::HistoryPage& rewind_page) {
    RecordSet first_records = records;
    for (const std::string& encoded : rewind_page.previous_records()) {
      pb::WriteSet write_set;
      if (!write_set.ParseFromString(encoded)) return false;
      std::set<std::string_view> keys;
      for (const pb::Write& write : write_set.writes()) {
        const auto value = get_written_value(write);
        if (!keys.insert(write.key()).second || first_records.find_record(write.key()) == value) continue;
        value ? first_records.put_record(write.key(), *value) : first_records.delete_record(write.key());
      }
    }
    epoch = epoch - page_epoch_count;
    PlacementVersion version{epoch, first_records};
    if (!check_placement_inputs(first_records)) return false;
    for (const pb::EpochDelta& delta : delta_page.deltas()) {
      if (std::ranges::any_of(delta.writes(), is_quarantined, &pb::Write::value)) return false;
      version = add_delta(version, delta);
    }
    const bool is_consistent = std::ranges::all_of(kPlacementSections, [&](Section section) {
      return version.sections.get_section_digest(section) == records.get_section_digest(section);
    });
    records = std::move(first_records);
    return is_consistent;
  }

  PlacementVersion add_delta(const PlacementVersion& previous, const pb::EpochDelta& delta) {
    const auto keys = std::make_shared<PlacementVersion::KeySet>();
    for (const pb::Write& write : delta.writes()) {
      if (is_placement_key(write.key())) keys->insert(write.key());
    }
    PlacementVersion version{delta.epoch(), previous.sections, keys};
    apply_writes(version.sections, delta.writes());
    if (keys->empty()) return version;
    const EpochNumber end_epoch = delta.epoch() - 1;
    visit_past_placements(std::array{previous, version}, pgs, [&](PoolId pool_id, const map::Placement& past) {
      histories.at({pool_id, past.pg}).add_set({past.get_acting(), end_epoch, end_epoch});
    });
    return version;
  }

  std::map<PoolId, std::vector<PgSinceEpoch>> pgs;
  ResultHandler on_result;
  EpochNumber epoch;  // Of `records`.
  EpochNumber first_epoch = epoch;
  RecordSet records{};
  uint64_t page_epoch_count = kMaxPageEpochCount;
  ActingSetHistories histories{};
};

void ActingSetReader::read_acting_sets(const EpochState& state, std::map<PoolId, std::vector<PgSinceEpoch>> pgs,
                                       ResultHandler on_result) {
  const auto scan = std::make_shared<Scan>(Scan{std::move(pgs), std::move(on_result), state.epoch});
  for (const Section section : kPlacementSections) scan->records.copy_section(section, state.records);
  for (const auto& [pool_id, entries] : scan->pgs) {
    for (const PgSinceEpoch& entry : entries) {
      scan->histories[{pool_id, entry.pg}] = {entry.first_epoch, state.epoch};
      scan->first_epoch = std::min(scan->first_epoch, entry.first_epoch);
    }
  }
  read_next_page(scan);
}

void ActingSetReader::read_next_page(const ScanPtr& scan) {
  if (scan->epoch == scan->first_epoch) return scan->on_result(std::move(scan->histories));
  scan->page_epoch_count = std::min<uint64_t>(scan->page_epoch_count, scan->epoch - scan->first_epoch);
  request_page(scan, /*rewinds=*/true, [this, scan](pb::HistoryPage rewind_page) {
    request_page(scan, /*rewinds=*/false, [this, scan, rewind_page = std::move(rewind_page)](pb::HistoryPage page) {
      background_.run_task([scan, rewind_page, page = std::move(page)] { return scan->rewind_page(page, rewind_page); },
                           [this, scan](bool is_consistent) {
                             if (!is_consistent) return scan->on_result(std::nullopt);
                             scan->page_epoch_count = std::min(2 * scan->page_epoch_count, kMaxPageEpochCount);
                             read_next_page(scan);
                           });
    });
  });
}

// A reply that its size limit has truncated lacks the newest epochs, so the page starts again with half as many.
void ActingSetReader::request_page(const ScanPtr& scan, bool rewinds, std::function<void(pb::HistoryPage)> on_page) {
  pb::ReplicaRequest request;
  *request.mutable_get_epochs() = make_history_query(scan->epoch - scan->page_epoch_count + 1, scan->page_epoch_count,
                                                     to_mask(Section::kTopology) | to_mask(Section::kPools));
  request.mutable_get_epochs()->set_rewinds(rewinds);
  send_request_(std::move(request), [this, scan, rewinds, on_page = std::move(on_page)](pb::ReplicaEvent& reply) {
    const pb::HistoryPage& page = reply.epochs();
    const uint64_t epoch_count = rewinds ? page.rewound_count() : page.deltas_size();
    if (epoch_count == 0 || page.oldest_epoch() > scan->first_epoch + 1) return scan->on_result(std::nullopt);
    if (epoch_count == scan->page_epoch_count) return on_page(std::move(*reply.mutable_epochs()));
    scan->page_epoch_count /= 2;
    read_next_page(scan);
  });
}

}  // namespace clustermap::controller
