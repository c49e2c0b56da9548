#pragma once

#include <gmock/gmock.h>

#include <string>

#include "protocol/log.pb.h"
#include "store/blocking_database.h"
#include "store/state_store.h"
#include "temporary_directory.h"

namespace clustermap::store {

// A StateStore on a real RocksDB.
class TestStore {
 public:
  TestStore() { open_store(); }

  StateStore* operator->() { return &*store_; }
  StateStore& operator*() { return *store_; }

  uint64_t read_format_version() {
    return decode_number(database_->get_buffer().find_row(Table::kState, kFormatVersionKey).value_or(""));
  }

  void submit_writes() {
    store_->write_state();
    database_->get_buffer().submit_batch();
  }

  void delete_row(Table table, std::string key) {
    database_->get_buffer().add_mutation({Mutation::Kind::kDelete, table, std::move(key), {}});
  }

  void reopen_store() {
    submit_writes();
    open_store();
  }

  void install_write(std::string_view key, std::optional<std::string_view> value) {
    pb::WriteSet write_set;
    add_write(*write_set.mutable_writes(), key, value);
    store_->install_writes(write_set);
  }

  // Appends one Commands entry and its results. Command N has the request id "rN" and the body "bN" plus `padding`.
  void append_block(const std::string& principal, int command_count, const pb::Fault* fault = nullptr,
                    const std::string& padding = "") {
    pb::ReplicatedState& state = store_->get_mutable_state();
    pb::LogPayload payload;
    payload.mutable_commands()->set_first_command_index(state.installed_command_index() + 1);
    pb::ResultBlock block;
    while (block.results_size() < command_count) {
      const CommandIndex index = state.installed_command_index() + 1;
      state.set_installed_command_index(index);
      payload.mutable_commands()->add_commands()->set_body("b" + std::to_string(index) + padding);
      pb::CommandResult& result = *block.add_results();
      result.set_command_index(index);
      result.set_principal(principal);
      result.set_timestamp_ms(timestamp_ms);
      result.set_epoch(result_epoch);
      result.set_request_id("r" + std::to_string(index));
      if (fault != nullptr) *result.mutable_error()->mutable_fault() = *fault;
      block.add_batch_numbers(state.first_unresolved_batch());
    }
    pb::PaxosEntry entry;
    entry.set_payload(payload.SerializeAsString());
    state.set_first_unresolved_batch(store_->get_history().append_commands(entry) + 1);
    state.set_chain_hash(principal + std::to_string(state.installed_command_index()));
    block.set_chain_hash(state.chain_hash());
    store_->get_history().append_results(block);
  }

  int64_t timestamp_ms = 0;
  uint64_t result_epoch = 0;

 private:
  void open_store() {
    store_.reset();
    store_.emplace(database_.emplace(directory_.get_path()).get_buffer());
  }

  test::TemporaryDirectory directory_;
  std::optional<BlockingDatabase> database_;
  std::optional<StateStore> store_;
};

}  // namespace clustermap::store
