#include "controller/unpeered_pgs.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

constexpr uint32_t kDaemonCount = 30;
constexpr uint32_t kPgCount = 64;
constexpr uint32_t kPoolId = 1;
constexpr uint64_t kMaxReplyEpochCount = 7;

// A new leader, to which no PG is reported as peered.
class UnpeeredPgsTest : public testing::Test {
 protected:
  UnpeeredPgsTest() {
    for (uint32_t id = 0; id < kDaemonCount; ++id) {
      daemons[id].id = id;
      daemons[id].host = daemons[id].rack = std::to_string(id);
      daemons[id].weight = 1'000'000;
      daemons[id].is_in = true;
      set_up_state(id, true);
    }
    fb::PoolT pool;
    pool.id = kPoolId;
    pool.name = "pool";
    pool.pg_count = kPgCount;
    pool.size = 3;
    add_epoch(map::make_pool_key(kPoolId), map::encode_record(pool));
  }

  void add_epoch(const std::string& key, const std::string& value) {
    previous_states.emplace_back(key, state.records);
    ++state.epoch;
    state.records.put_record(key, value);
  }

  void set_up_state(uint32_t id, bool is_up) {
    daemons[id].up = is_up;
    if (is_up) daemons[id].up_from_epoch = state.epoch + 1;
    add_epoch(map::make_daemon_key(id), map::encode_record(daemons[id]));
  }

  void reweight_daemons(int count) {
    for (int index = 0; index < count; ++index) {
      fb::DaemonT& daemon = daemons[random() % kDaemonCount];
      daemon.weight = 500'000 + random() % 1'000'000;
      add_epoch(map::make_daemon_key(daemon.id), map::encode_record(daemon));
    }
  }

  void mark_unconfirmed(uint32_t id) {
    set_up_state(id, false);
    query.set_epoch(state.epoch);
    query.add_unconfirmed_ids(id);
  }

  void answer_request(const pb::ReplicaRequest& request, const ReplicaClient::ReplyHandler& on_reply) {
    const pb::HistoryQuery& history_query = request.get_epochs();
    ++request_count;
    pb::ReplicaEvent reply;
    pb::HistoryPage& page = *reply.mutable_epochs();
    page.set_oldest_epoch(oldest_epoch);
    pb::WriteSet previous_records;
    const uint64_t first_epoch = history_query.first_epoch();
    const uint64_t end_epoch = first_epoch + std::min<uint64_t>(history_query.limit(), kMaxReplyEpochCount);
    for (uint64_t epoch = first_epoch; epoch >= oldest_epoch && epoch < end_epoch; ++epoch) {
      const auto& [key, previous] = previous_states.at(epoch - 1);
      const RecordSet& records = epoch == previous_states.size() ? state.records : previous_states.at(epoch).second;
      if (history_query.rewinds()) {
        add_write(*previous_records.mutable_writes(), key, previous.find_record(key));
        page.set_rewound_count(page.rewound_count() + 1);
      } else {
        pb::EpochDelta& delta = *page.add_deltas();
        delta.set_epoch(epoch);
        add_write(*delta.mutable_writes(), key, records.find_record(key));
      }
    }
    page.add_previous_records(previous_records.SerializeAsString());
    loop.post([on_reply, reply]() mutable { on_reply(reply); });
  }

  std::set<uint32_t> list_pending_pgs() {
    query.mutable_pool_ids()->Resize(1, kPoolId);
    const std::array versions{PlacementVersion{state.epoch, state.records}};
    auto missing_histories = tracker.find_unpeered_pgs(table, versions, query, false).missing_histories;
    reader.read_acting_sets(state, std::move(missing_histories), [this](std::optional<ActingSetHistories> histories) {
      if (histories) tracker.add_histories(*std::move(histories));
      loop.post([this] { loop.stop(); });
    });
    loop.run();
    const UnpeeredPgTracker::Answer answer = tracker.find_unpeered_pgs(table, versions, query, false);
    std::set<uint32_t> pgs;
    for (const auto& entry : answer.pgs.first_pgs()) pgs.insert(entry.pg());
    return pgs;
  }

  // Places every PG in every epoch from `first_epoch` on.
  std::set<uint32_t> list_held_pgs(DaemonId id, uint64_t first_epoch = 0) const {
    std::set<uint32_t> pgs;
    for (const auto& [key, records] : std::span(previous_states).subspan(first_epoch)) {
      const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(kPoolId));
      PgLocator locator(records);
      for (uint32_t pg = 0; pool != nullptr && pg < kPgCount; ++pg) {
        const map::Placement placement = *locator.locate_pg(*pool, pg);
        if (std::ranges::count(placement.get_acting(), std::optional(id)) > 0) pgs.insert(pg);
      }
    }
    EXPECT_GT(pgs.size(), 0);
    EXPECT_LT(pgs.size(), kPgCount / 2);
    return pgs;
  }

  std::mt19937 random{1};
  std::array<fb::DaemonT, kDaemonCount> daemons;
  EpochState state;
  std::vector<std::pair<std::string, RecordSet>> previous_states;  // By epoch, with the key that the next one wrote.
  uint64_t oldest_epoch = 1;
  int request_count = 0;
  StatusTable table;
  pb::ControllerQuery::Peering query;
  UnpeeredPgTracker tracker;
  net::EventLoop loop;
  net::BackgroundThread background{loop};
  ActingSetReader reader{background, std::bind_front(&UnpeeredPgsTest::answer_request, this)};
};

TEST_F(UnpeeredPgsTest, NamesExactlyThePgsThatAnUnconfirmedProcessHasHeld) {
  reweight_daemons(100);
  set_up_state(1, true);
  std::set<uint32_t> expected_pgs;
  // The second needs earlier epochs than the first, and the third only later ones.
  for (const uint32_t id : {1, 2, 3}) {
    reweight_daemons(100);
    mark_unconfirmed(id);
    reweight_daemons(20);
    expected_pgs.merge(list_held_pgs(id, daemons[id].up_from_epoch));
    EXPECT_EQ(list_pending_pgs(), expected_pgs) << id;
    if (id == 2) oldest_epoch = state.epoch + 1;
  }
}

TEST_F(UnpeeredPgsTest, ConfirmationCountsOnlyFromTheProcessThatWasActing) {
  mark_unconfirmed(0);
  for (uint32_t id = 1; id < kDaemonCount; ++id) query.add_confirmed_ids(id);
  EXPECT_EQ(list_pending_pgs(), std::set<uint32_t>());
  for (uint32_t id = 1; id < kDaemonCount; ++id) set_up_state(id, true);
  EXPECT_EQ(list_pending_pgs(), list_held_pgs(0));
}

TEST_F(UnpeeredPgsTest, BlockedPoolDoesNotPreventReadingTheHistoryOfAnother) {
  mark_unconfirmed(0);
  ASSERT_EQ(list_pending_pgs(), list_held_pgs(0));
  fb::PoolT pool = map::unpack_record(*map::find_decoded<fb::Pool>(state.records, map::make_pool_key(kPoolId)));
  pool.id = kPoolId + 1;
  add_epoch(map::make_pool_key(pool.id), map::encode_record(pool));
  query.add_pool_ids(pool.id);
  const std::array versions{PlacementVersion{state.epoch, state.records}};
  const UnpeeredPgTracker::Answer answer = tracker.find_unpeered_pgs(table, versions, query, false);
  EXPECT_EQ(answer.pgs.pools().at(kPoolId).count(), list_held_pgs(0).size());
  EXPECT_EQ(answer.pgs.count(), list_held_pgs(0).size() + answer.pgs.pools().at(pool.id).count());
  ASSERT_EQ(answer.missing_histories.size(), 1);
  EXPECT_EQ(answer.missing_histories.at(pool.id).size(), kPgCount);
}

// Known issue K49: the requests are sequential, so a long history outlasts the timeout of the first barriers.
TEST_F(UnpeeredPgsTest, RequestsDoNotGrowWithTheHistory) {
  mark_unconfirmed(0);
  ASSERT_EQ(list_pending_pgs(), list_held_pgs(0));
  const int short_history_count = std::exchange(request_count, 0);
  for (int index = 0; index < 2000; ++index) add_epoch(map::make_daemon_key(2), map::encode_record(daemons[2]));
  mark_unconfirmed(1);
  ASSERT_LT(list_pending_pgs().size(), kPgCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(request_count, 2 * short_history_count), "request_count");
}

TEST_F(UnpeeredPgsTest, TrimmedEpochsExemptNoPgUnlessItWasCleanAfterThem) {
  reweight_daemons(100);
  const uint64_t clean_epoch = state.epoch;
  oldest_epoch = clean_epoch + 1;
  reweight_daemons(20);
  mark_unconfirmed(0);
  EXPECT_EQ(list_pending_pgs().size(), kPgCount);
  // Known issue K32: without those epochs, a PG that the daemon has never held fails the barrier too.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_pending_pgs(), list_held_pgs(0)), "list_held_pgs");

  pb::DaemonNoticeBatch::Entry entry;
  entry.set_daemon_id(1);
  pb::DaemonNotice::StatusReport& report = *entry.mutable_notice()->mutable_status_report();
  report.set_epoch(state.epoch);
  for (uint32_t pg = 0; pg < kPgCount; ++pg) {
    pb::DaemonNotice::PgStatus& status = *report.add_pgs();
    status.set_pool_id(kPoolId);
    status.set_pg(pg);
    status.set_last_clean_epoch(clean_epoch);
  }
  table.add_notice(state.records, entry, {});
  EXPECT_EQ(list_pending_pgs(), list_held_pgs(0, clean_epoch));
}

}  // namespace
}  // namespace clustermap::controller
