#include "restore_lineage.h"

#include "protocol/generation_records.h"
#include "protocol/past_epoch.h"
#include "store/backup_file.h"
#include "store/blocking_database.h"

namespace clustermap::server {
namespace {

using store::Series;

// By series and row number: the epoch or the block count whose hash the row has.
using RowNumbers = std::map<std::pair<Series, uint64_t>, uint64_t>;

RowNumbers list_needed_rows(const pb::ReplicatedState& state, const restore::Evidence& evidence) {
  RowNumbers rows;
  const auto add_row = [&](Series series, uint64_t last_number, uint64_t number) {
    const pb::SeriesRange& range = state.series(static_cast<int>(series));
    const uint64_t age = last_number - number;
    if (number < last_number && age < range.end() && store::contains_row(range, range.end() - 1 - age))
      rows[{series, range.end() - 1 - age}] = number;
  };
  for (uint64_t age = 1; age <= kMaxEarlierHashCount && age < state.epoch(); ++age)
    add_row(Series::kEpochs, state.epoch(), state.epoch() - age);
  for (const restore::Input& other : evidence.inputs) {
    add_row(Series::kEpochs, state.epoch(), other.chosen.epoch);
    add_row(Series::kResults, state.series(static_cast<int>(Series::kResults)).end(), other.chosen.block_count);
  }
  return rows;
}

void record_hash(restore::Input& input, Series series, uint64_t number, std::string_view row) {
  row.remove_prefix(store::kNumberBytes);
  if (series == Series::kResults) {
    input.chain_hashes[number] = store::parse_row<pb::ResultBlock>(row).chain_hash();
    return;
  }
  // A quarantined epoch has no delta, but every row has the digests.
  pb::EpochDelta delta;
  *delta.mutable_section_digests() = store::parse_row<pb::StoredEpoch>(row).digests();
  if (const auto digests = get_section_digests(delta))
    input.epoch_hashes[number] = compute_epoch_hash(number, *digests);
}

}  // namespace

void read_store_lineage(const std::filesystem::path& path, const restore::Evidence& evidence, restore::Input& input) {
  store::BlockingDatabase database(path, store::RocksTables::Mode::kReadOnly);
  const store::StateStore store(database.get_buffer());
  for (const auto& [row, number] : list_needed_rows(store.get_state(), evidence))
    record_hash(input, row.first, number, store.get_history().read_row(row.first, row.second));
}

void read_backup_lineage(const pb::ReplicatedState& state, const restore::Evidence& evidence, restore::Input& input) {
  const RowNumbers rows = list_needed_rows(state, evidence);
  store::read_backup(input.name, [&](Series series, uint64_t row_number, const std::string& row) {
    if (const auto entry = rows.find({series, row_number}); entry != rows.end())
      record_hash(input, series, entry->second, row);
  });
}

}  // namespace clustermap::server
