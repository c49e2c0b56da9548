// Snapshots of a map that is much larger than the history.
#include <fmt/core.h>

#include <random>
#include <set>

#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

class DownloadTest : public PublisherFixture {
 protected:
  static constexpr size_t kHistoryBytes = 128 << 10;

  DownloadTest() {
    std::mt19937 random(1);
    std::string value(4096, ' ');
    for (int index = 0; index < 1024; ++index) {
      std::ranges::generate(value, std::ref(random));
      state.records.put_record(fmt::format("p/{}", index), value);
    }
    start_publisher({.history_bytes = kHistoryBytes});
  }

  void read_history(const pb::HistoryQuery& /*query*/, HistoryHandler on_done) override { on_done(pb::HistoryPage()); }

  // Returns a client without a cached epoch, which reads only in read_once().
  Connection& connect_slow_client() {
    connect_clients(1);
    Connection& connection = connections.back();
    connection.sent_epoch = 0;
    connection.needs_hash_check = false;
    connection.blocks_after_write = true;
    return connection;
  }

  void read_once(Connection& connection) {
    connection.is_blocked = false;
    publisher->resume_feed(connection);
    run_until(now + 50ms);
  }
};

TEST_F(DownloadTest, ASlowClientNeedsOneSnapshotWhileTheMapChanges) {
  Connection& connection = connect_slow_client();
  for (int round = 0; round < 300; ++round) {
    publish_epoch(16 << 10);
    read_once(connection);
  }
  EXPECT_EQ(publisher->get_counters().sent_snapshot_count, 1);
  EXPECT_EQ(connection.sent_epoch, state.epoch);

  SnapshotDecoder decoder(kPublishedSections);
  size_t record_count = 0;
  for (const pb::RelayEvent& event : connection.events) {
    if (!event.has_snapshot_chunk()) continue;
    const auto result = decoder.add_chunk(event.snapshot_chunk());
    ASSERT_TRUE(result);
    if (*result) record_count = (*result)->records.get_record_count();
  }
  EXPECT_EQ(record_count, state.records.get_record_count());
}

TEST_F(DownloadTest, OnlyTheStartOfASnapshotIsKeptAndOnlyWhileItIsInDemand) {
  start_publisher({.history_bytes = 2 * kHistoryBytes});  // The start then has several chunks.
  Connection& connection = connect_slow_client();
  read_once(connection);
  ASSERT_TRUE(connection.snapshot);
  const std::weak_ptr<const Snapshot> snapshot = connection.snapshot;
  EXPECT_LT(connection.snapshot->byte_count, state.records.get_byte_count() / 4);
  for (int round = 0; round < 100; ++round) read_once(connection);
  EXPECT_EQ(connection.sent_epoch, state.epoch);
  EXPECT_FALSE(snapshot.expired());
  run_until(now + 11s);
  EXPECT_TRUE(snapshot.expired());
}

TEST_F(DownloadTest, ConcurrentDownloadsShareTheLaterChunksWithinABoundedMemory) {
  std::array clients{&connect_slow_client(), &connect_slow_client(), &connect_slow_client()};
  std::set<std::weak_ptr<const Snapshot>, std::owner_less<>> parts;
  size_t encoded_bytes = 0;
  for (int round = 0; round < 100; ++round) {
    for (Connection* connection : clients) {
      read_once(*connection);
      if (connection->snapshot && parts.insert(connection->snapshot).second) {
        encoded_bytes += connection->snapshot->byte_count;
      }
    }
    size_t held_bytes = 0;
    for (const auto& part : parts) held_bytes += part.expired() ? 0 : part.lock()->byte_count;
    ASSERT_LT(held_bytes, state.records.get_byte_count() / 3);
  }
  for (const Connection* connection : clients) EXPECT_EQ(connection->sent_epoch, state.epoch);
  EXPECT_GT(encoded_bytes, state.records.get_byte_count() * 9 / 10);
  EXPECT_LT(encoded_bytes, state.records.get_byte_count() * 11 / 10);
}

}  // namespace
}  // namespace clustermap::feed
