#include <thread>

#include "store/transfer.h"
#include "unit/store/test_store.h"

namespace clustermap::store {
namespace {

using namespace std::chrono_literals;

// Serves the history rows of `source` with a delay.
class SlowDatabase final : public Database {
 public:
  explicit SlowDatabase(const StateStore& source) : source_(source) {}

  std::optional<std::string> find_row(Table table, std::string_view key) const override {
    if (table < Table::kCommands) return std::nullopt;
    std::this_thread::sleep_for(2ms);
    const auto series = static_cast<Series>(static_cast<int>(table) - static_cast<int>(Table::kCommands));
    return source_.get_history().read_row(series, decode_number(key));
  }
  void scan_rows(Table, std::string_view, Direction, const RowVisitor&) const override {}
  void start_write(std::shared_ptr<const WriteBatch>) override {}

 private:
  const StateStore& source_;
};

TEST(HistoryPageTest, EndsAfterItsFirstRowIfTheDiskIsSlow) {
  TestStore source;
  for (int count = 0; count < 10; ++count) {
    source.append_block("ann", 1);
    source.install_write("t/key", std::to_string(count));
    source->seal_writes();
  }
  SlowDatabase database(*source);
  WriteBuffer buffer(database);
  StateStore store(buffer);
  store.get_mutable_state() = source->get_state();
  History& history = store.get_history();
  EXPECT_EQ(history.read_epochs(1, 10, kPublishedSections).deltas_size(), 10);

  history.set_page_time_limit(1ms);
  EXPECT_EQ(history.read_epochs(1, 10, kPublishedSections).deltas_size(), 1);
  EXPECT_EQ(history.read_previous_records(1, 10, kPublishedSections).rewound_count(), 1);
  const auto page = history.list_results({});
  EXPECT_EQ(page.results_size(), 1);
  EXPECT_EQ(page.next_command_index(), 2);
  const auto chunk = TransferSender().make_chunk(TransferReceiver({}, 1).make_request(), store, {});
  EXPECT_EQ(chunk->series(0).rows_size(), 1);
}

TEST(HistoryPageTest, EndsAfterManyLargeBatchesWithFewMatches) {
  TestStore store;
  for (int count = 0; count < 40; ++count) {
    pb::LogPayload payload;
    payload.mutable_commands()->set_first_command_index(2 * count + 1);
    payload.mutable_commands()->add_commands()->set_body("small");
    payload.mutable_commands()->add_commands()->set_body(std::string(1 << 20, 'x'));
    pb::PaxosEntry entry;
    entry.set_payload(payload.SerializeAsString());
    pb::ResultBlock block;
    block.add_results()->set_command_index(2 * count + 1);
    block.add_batch_numbers(store->get_history().append_commands(entry));
    store->get_history().append_results(block);
  }
  const auto page = store->get_history().list_results({});
  EXPECT_EQ(page.results_size(), 16);
  EXPECT_EQ(page.next_command_index(), 33);
}

}  // namespace
}  // namespace clustermap::store
