#include "store/transfer.h"

#include <gtest/gtest-spi.h>

#include "unit/store/test_store.h"

namespace clustermap::store {
namespace {

class TransferTest : public testing::Test {
 protected:
  static void append_epochs(TestStore& store, int count) {
    for (; count > 0; --count) {
      store.append_block("ann", 1, nullptr, std::string(300'000, ' '));
      store.install_write("t/" + std::to_string(store->get_state().epoch()), std::string(200'000, 'v'));
      store->seal_writes();
    }
  }

  // Returns the number of history rows that were sent. `before_chunk` receives the chunk number and the sender.
  size_t run_transfer(const std::function<void(int, TransferSender&)>& before_chunk = [](int, TransferSender&) {}) {
    TransferSender sender;
    TransferReceiver receiver(destination->get_state(), 1);
    size_t row_count = 0;
    for (int chunk_number = 0;; ++chunk_number) {
      before_chunk(chunk_number, sender);
      auto chunk = sender.make_chunk(receiver.make_request(), *source, [] { return pb::PaxosCheckpoint(); });
      auto completion = receiver.add_chunk(std::move(*chunk), [&](Series series, uint64_t number, std::string row) {
        ++row_count;
        destination->get_history().import_row(series, number, std::move(row));
      });
      if (!*completion) continue;
      destination->install_snapshot(std::move((*completion)->snapshot));
      destination.reopen_store();
      EXPECT_EQ(destination->get_sealed_state().hash, source->get_sealed_state().hash);
      return row_count;
    }
  }

  TestStore source;
  TestStore destination;
};

TEST_F(TransferTest, SendsOnlyMissingHistoryAndReplacesRecords) {
  append_epochs(source, 20);
  append_epochs(destination, 15);
  source.install_write("t/0", std::nullopt);
  source->seal_writes();
  source.install_write("p/unsealed", "1");
  EXPECT_EQ(run_transfer(), 5 * 3 + 1);
  EXPECT_EQ(destination->get_installed_records().find_record("t/0"), std::nullopt);
  EXPECT_EQ(destination->get_installed_records().find_record("p/unsealed"), "1");
  EXPECT_TRUE(destination->get_history().find_result(make_request_key("ann", "r1")));
  EXPECT_TRUE(destination->get_history().find_result(make_request_key("ann", "r20")));
}

TEST_F(TransferTest, SurvivesANewSenderAtEveryEarlyChunk) {
  append_epochs(source, 40);
  const auto replace_sender = [](int chunk_number, TransferSender& sender) {
    if (chunk_number < 15) sender = {};
  };
  EXPECT_EQ(run_transfer(replace_sender), 40 * 3);
}

TEST_F(TransferTest, LeavesNoGapWhenTheSenderTrimsDuringTheTransfer) {
  append_epochs(source, 30);
  run_transfer([&](int chunk_number, TransferSender&) {
    if (chunk_number == 1) source->get_history().trim_rows({.result_count = 5, .epoch_count = 5});
  });
  EXPECT_EQ(destination->get_history().get_range(Series::kCommands).first(), 25);
  EXPECT_EQ(destination->get_history().list_results({}).results(0).command_index(), 26);
  EXPECT_EQ(
      parse_row<pb::EpochDelta>(destination->get_history().read_epochs(26, 1, kPublishedSections).deltas(0)).epoch(),
      26);
}

TEST_F(TransferTest, ContinuesASnapshotWhenEveryRequestIsRepeated) {
  for (int index = 0; index < 40; ++index)
    source.install_write("t/" + std::to_string(index), std::string(200'000, 'v'));
  source->seal_writes();
  TransferSender sender;
  TransferReceiver receiver({}, 1);
  const auto request_chunk = [&] {
    return *sender.make_chunk(receiver.make_request(), *source, [] { return pb::PaxosCheckpoint(); });
  };
  for (int chunk_count = 0; chunk_count < 20; ++chunk_count) {
    const std::array chunks = {request_chunk(), request_chunk()};
    ASSERT_TRUE(receiver.is_expected(chunks.at(chunk_count % 2)));
    const auto completion = receiver.add_chunk(chunks.at(chunk_count % 2), [](Series, uint64_t, const std::string&) {});
    ASSERT_TRUE(completion);
    if (*completion) return;
    EXPECT_FALSE(receiver.is_expected(chunks[0]) || receiver.is_expected(chunks[1]));
  }
  FAIL() << "the snapshot restarts";
}

TEST_F(TransferTest, FinishesWhileTheHistoryGrowsByMoreThanAChunkInEachRoundTrip) {
  // These results cannot be deferred, and do not fit into the first chunk.
  for (int index = 0; index < 1100; ++index) source.append_block("ann", 1);
  TransferSender sender;
  TransferReceiver receiver(destination->get_state(), 1);
  const auto run_round_trips = [&](int round_trip_count, int epochs_per_round_trip) {
    for (; round_trip_count > 0; --round_trip_count) {
      for (int index = 0; index < epochs_per_round_trip; ++index) {
        source.append_block("ann", 1, nullptr, std::string(300'000, ' '));
        source.install_write("t/epoch", std::to_string(source->get_state().epoch()));
        source->seal_writes();
      }
      pb::TransferRequest request = receiver.make_request();
      request.set_may_defer_history(true);
      const auto chunk = sender.make_chunk(request, *source, [] { return pb::PaxosCheckpoint(); });
      if (receiver.add_chunk(*chunk, [](auto&&...) {})->has_value()) return true;
    }
    return false;
  };
  EXPECT_TRUE(run_round_trips(8, 10));
}

TEST_F(TransferTest, OmitsOnlyAModuleThatTheReceiverHas) {
  source.install_write(kModuleCodeKey, "new");
  append_epochs(source, 1);
  for (const std::string_view own_module : {"", "old", "new"}) {
    TransferReceiver receiver({}, 1, own_module);
    const auto chunk =
        TransferSender().make_chunk(receiver.make_request(), *source, [] { return pb::PaxosCheckpoint(); });
    EXPECT_EQ(chunk->omits_module(), own_module == "new");
    const auto completion = receiver.add_chunk(*chunk, [](auto&&...) {})->value_or(TransferReceiver::Completion());
    EXPECT_EQ(to_view(completion.snapshot.sealed.records.get_section_digest(Section::kSystem)),
              source->get_state().system_digest());
  }
}

TEST_F(TransferTest, RefusesAStateThatIsOlderThanTheReceivedRows) {
  append_epochs(source, 30);
  source->get_history().trim_rows({.result_count = 10, .epoch_count = 10});
  TestStore lagging_source;
  append_epochs(lagging_source, 5);
  TransferReceiver receiver({}, 1);
  const auto copy_chunk = [&](TestStore& store) {
    auto chunk = TransferSender().make_chunk(receiver.make_request(), *store, [] { return pb::PaxosCheckpoint(); });
    return receiver.add_chunk(*chunk, [](Series, uint64_t, const std::string&) {});
  };
  ASSERT_TRUE(copy_chunk(source));
  EXPECT_FALSE(copy_chunk(lagging_source));
}

TEST_F(TransferTest, RefusesAReceiverWithAnotherHistory) {
  append_epochs(source, 3);
  destination.append_block("bob", 1);
  const auto chunk =
      TransferSender().make_chunk(TransferReceiver(destination->get_state(), 1).make_request(), *source, {});
  ASSERT_FALSE(chunk);
  EXPECT_EQ(chunk.error().code, ErrorCode::kHistoryDiverged);
}

TEST_F(TransferTest, RefusesAnotherFormatVersion) {
  pb::TransferChunk chunk;
  chunk.set_format_version(kFormatVersion + 1);
  EXPECT_EQ(TransferReceiver({}, 1).add_chunk(chunk, {}).error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace clustermap::store
