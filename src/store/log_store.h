#pragma once

#include "paxos/types.h"
#include "store/write_buffer.h"

namespace clustermap::store {

// The durable state of the Paxos core.
class LogStore {
 public:
  explicit LogStore(WriteBuffer& buffer) : buffer_(buffer) {}

  // Call once, before write_state().
  paxos::StoredState load_state();
  void write_state(const paxos::Write& write);

 private:
  WriteBuffer& buffer_;
  paxos::LogIndex last_index_ = 0;
};

// Returns the WriteBatch::sync_position of the last Paxos write that `database` holds.
std::string read_sync_position(const Database& database);
// The member that made that write, or 0 if there is none.
MemberId read_member_id(const Database& database);
// The same for `batch`.
MemberId read_member_id(const WriteBatch& batch);

}  // namespace clustermap::store
