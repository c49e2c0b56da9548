#include "simulator/disk.h"

#include <algorithm>

#include "paxos/log.h"
#include "store/write_buffer.h"

namespace clustermap::simulation {
namespace {

auto& get_rows(auto& tables, store::Table table) { return tables[static_cast<size_t>(table)]; }

std::optional<std::string> find_value(const Disk::Tables& tables, store::Table table, std::string_view key) {
  const auto row = get_rows(tables, table).find(key);
  return row == get_rows(tables, table).end() ? std::nullopt : std::optional(row->second);
}

pb::PaxosPosition read_checkpoint_position(const Disk::Tables& tables) {
  const auto row = find_value(tables, store::Table::kState, "paxos_checkpoint");
  return store::parse_row<pb::PaxosCheckpoint>(row.value_or("")).position();
}

void apply_batch(const store::WriteBatch& batch, Disk::Tables& tables) {
  for (const store::Mutation& mutation : batch.mutations) {
    auto& rows = get_rows(tables, mutation.table);
    if (mutation.kind == store::Mutation::Kind::kPut) {
      rows[mutation.key] = mutation.value;
    } else if (mutation.kind == store::Mutation::Kind::kDelete) {
      rows.erase(mutation.key);
    } else {
      rows.erase(rows.lower_bound(mutation.key), rows.lower_bound(mutation.value));
    }
  }
  if (!batch.records) return;
  auto& rows = get_rows(tables, store::Table::kRecords);
  rows.clear();
  batch.records->scan_records(
      {}, {}, [&](std::string_view key, std::string_view value) { return rows.emplace(key, value).second; });
}

}  // namespace

std::optional<std::string> Disk::find_row(store::Table table, std::string_view key) const {
  return find_value(written_tables_, table, key);
}

void Disk::scan_rows(store::Table table, std::string_view first_key, store::Direction direction,
                     const store::RowVisitor& visitor) const {
  const auto& rows = get_rows(written_tables_, table);
  const auto visit_rows = [&](auto row, const auto& end) {
    while (row != end && visitor(row->first, row->second)) ++row;
  };
  if (direction == store::Direction::kAscending) {
    visit_rows(rows.lower_bound(first_key), rows.end());
  } else {
    visit_rows(std::reverse_iterator(rows.upper_bound(first_key)), rows.rend());
  }
}

void Disk::start_write(std::shared_ptr<const store::WriteBatch> batch) {
  if (batch->sync != store::Sync::kNone) sync_request_sequence_ = batch->sequence;
  unsynced_batches_.push_back(std::move(batch));
}

void Disk::write_batches(uint64_t sequence) {
  for (; progress_.written_sequence < sequence; ++progress_.written_sequence) {
    apply_batch(*unsynced_batches_.at(progress_.written_sequence - progress_.synced_sequence), written_tables_);
  }
}

void Disk::sync_batches(uint64_t sequence) {
  write_batches(sequence);
  for (; progress_.synced_sequence < sequence; ++progress_.synced_sequence) {
    apply_batch(*unsynced_batches_.front(), synced_image_.tables);
    synced_image_.sync_position = std::max(synced_image_.sync_position, unsynced_batches_.front()->sync_position);
    unsynced_batches_.pop_front();
  }
}

bool Disk::has_synced_entry(paxos::LogIndex index, uint64_t hash) const {
  const auto entry = find_value(synced_image_.tables, store::Table::kLog, store::encode_number(index));
  if (entry) return store::parse_row<pb::PaxosEntry>(*entry).hash() == hash;
  return read_checkpoint_position(synced_image_.tables).index() >= index;
}

pb::PaxosPosition Disk::read_synced_position() const {
  const auto& rows = get_rows(synced_image_.tables, store::Table::kLog);
  if (rows.empty()) return read_checkpoint_position(synced_image_.tables);
  return paxos::to_position(store::parse_row<pb::PaxosEntry>(rows.rbegin()->second));
}

}  // namespace clustermap::simulation
