#include "store/log_store.h"

#include "base/check.h"

namespace clustermap::store {
namespace {

constexpr const char* kStateKey = "paxos_state";
constexpr const char* kCheckpointKey = "paxos_checkpoint";

pb::PaxosState read_paxos_state(const Database& database) {
  return parse_row<pb::PaxosState>(database.find_row(Table::kState, kStateKey).value_or(""));
}

std::string encode_sync_position(const pb::SyncPosition& sync_position) {
  return encode_number(sync_position.incarnation()) + encode_number(sync_position.write_sequence());
}

}  // namespace

paxos::StoredState LogStore::load_state() {
  const Database& database = buffer_.get_database();
  paxos::StoredState stored;
  stored.state = read_paxos_state(database);
  parse_row(database.find_row(Table::kState, kCheckpointKey).value_or(""), stored.checkpoint);
  last_index_ = stored.checkpoint.position().index();
  database.scan_rows(Table::kLog, encode_number(last_index_ + 1), Direction::kAscending,
                     [&](std::string_view key, std::string_view value) {
                       auto entry = std::make_shared<pb::PaxosEntry>();
                       parse_row(value, *entry);
                       stored.entries.push_back(std::move(entry));
                       last_index_ = decode_number(key);
                       return true;
                     });
  return stored;
}

void LogStore::write_state(const paxos::Write& write) {
  for (; write.truncate_from && last_index_ >= *write.truncate_from; --last_index_) {
    buffer_.add_mutation({Mutation::Kind::kDelete, Table::kLog, encode_number(last_index_), {}});
  }
  if (write.checkpoint) {
    buffer_.put_row(Table::kState, kCheckpointKey, write.checkpoint->SerializeAsString());
    buffer_.add_mutation({Mutation::Kind::kDiscardRange, Table::kLog, encode_number(0),
                          encode_number(write.checkpoint->position().index() + 1)});
  }
  for (const paxos::EntryPointer& entry : write.entries) {
    CHECK_INVARIANT(entry->index() > last_index_);
    buffer_.put_row(Table::kLog, encode_number(entry->index()), entry->SerializeAsString());
    last_index_ = entry->index();
  }
  buffer_.put_row(Table::kState, kStateKey, write.state.SerializeAsString());
  if (!write.has_lost_data) buffer_.set_sync_position(encode_sync_position(write.state.sync_position()));
}

std::string read_sync_position(const Database& database) {
  return encode_sync_position(read_paxos_state(database).sync_position());
}

MemberId read_member_id(const Database& database) { return read_paxos_state(database).sync_position().member_id(); }

MemberId read_member_id(const WriteBatch& batch) {
  for (const Mutation& mutation : batch.mutations) {
    if (mutation.table == Table::kState && mutation.key == kStateKey)
      return parse_row<pb::PaxosState>(mutation.value).sync_position().member_id();
  }
  return 0;
}

}  // namespace clustermap::store
