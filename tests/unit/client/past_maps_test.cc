#include "client/past/past_maps.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/past_epoch.h"
#include "unit/store/test_store.h"

namespace clustermap::client {
namespace {

constexpr EpochNumber kEpochCount = 6000;
constexpr SectionMask kPlacementSections = to_mask(Section::kTopology) | to_mask(Section::kPools);

// A real store with a random history over 600 keys answers the queries. The client has only the newest map.
class PastMapsTest : public testing::Test {
 protected:
  PastMapsTest() {
    std::mt19937 random(1);
    for (EpochNumber epoch = 1; epoch <= kEpochCount; ++epoch) {
      store.install_write("t/epoch", std::to_string(epoch));
      for (uint32_t count = random() % 4; count > 0; --count) {
        const std::string key = std::string{"apst"[random() % 4], '/'} + std::to_string(random() % 150);
        store.install_write(key, random() % 4 == 0 ? std::nullopt : std::optional(std::string(random() % 200, 'v')));
      }
      store->seal_writes();
      hashes[epoch] = store->get_sealed_state().hash;
      if (epoch % 1000 == 0) store.reopen_store();
    }
    start_client(kPublishedSections);
  }

  void start_client(SectionMask sections) {
    EpochState state = store->get_sealed_state();
    state.sections = sections;
    for (const Section section : {Section::kAccess, Section::kSystem}) {
      if ((sections & to_mask(section)) == 0) state.records.copy_section(section, {});
    }
    past_maps.emplace([this](const pb::HistoryQuery& query) { queries.insert(query); });
    past_maps->record_map({});
    past_maps->record_map(advance_map({}, std::make_shared<VerifiedEpoch>(state)));
  }

  void add_request(PastMaps::Request request) {
    request.deadline = std::chrono::steady_clock::time_point::max();
    request.on_result = [this, epoch = request.epoch](Result<ClusterMap> map) {
      results[epoch] = std::move(map);
      --pending_count;
    };
    ++pending_count;
    past_maps->add_request(std::move(request));
  }

  // Answers in reverse order, and returns the number of epochs that were read.
  uint64_t answer_queries(const std::function<void(pb::HistoryPage&)>& alter_page = [](pb::HistoryPage&) {}) {
    uint64_t epoch_count = 0;
    while (!queries.empty()) {
      const pb::HistoryQuery query = *queries.rbegin();
      EXPECT_LE(queries.size(), pending_count);
      queries.erase(query);
      const store::History& history = store->get_history();
      const auto encoded = query.rewinds()
                               ? history.read_previous_records(query.first_epoch(), query.limit(), query.sections())
                               : history.read_epochs(query.first_epoch(), query.limit(), query.sections());
      auto page = store::parse_row<pb::HistoryPage>(encoded.SerializeAsString());
      if (query.rewinds() && !has_previous_records) page.Clear();
      *page.mutable_query() = query;
      ++query_count;
      epoch_count += page.deltas_size() + page.rewound_count();
      alter_page(page);
      past_maps->handle_page(page);
    }
    return epoch_count;
  }

  void expect_map(EpochNumber epoch) {
    const Result<ClusterMap>& map = results.at(epoch);
    ASSERT_TRUE(map) << map.error().message;
    EXPECT_EQ(map->get_state().contents.hash, hashes.at(epoch));
    EXPECT_EQ(map->get_state().contents.records.find_record("t/epoch"), std::to_string(epoch));
  }

  store::TestStore store;
  bool has_previous_records = true;
  size_t pending_count = 0;  // Each of these requests may have one unanswered query.
  uint64_t query_count = 0;
  std::map<EpochNumber, std::string> hashes;
  std::map<EpochNumber, Result<ClusterMap>> results;
  HistoryQuerySet queries;
  std::optional<PastMaps> past_maps;
};

TEST_F(PastMapsTest, RebuildsEveryRetainedEpochFromABoundedNumberOfRows) {
  store->get_history().trim_rows({.epoch_count = 5000});
  for (const SectionMask sections : {kPublishedSections, kPlacementSections}) {
    start_client(sections);
    for (EpochNumber epoch = 1001; epoch <= kEpochCount; epoch += epoch < 5990 ? 43 : 1) {
      add_request({.epoch = epoch});
      EXPECT_LE(answer_queries(), 1 + std::min<uint64_t>(500, kEpochCount - epoch)) << epoch;
      EXPECT_LE(std::exchange(query_count, 0), 3) << epoch;
      expect_map(epoch);
    }
  }
}

TEST_F(PastMapsTest, ServesConcurrentRequestsAndReplaysFromANearbyBase) {
  for (const EpochNumber epoch : {5, 3000, 3000, 5999}) add_request({.epoch = epoch});
  answer_queries();
  for (const EpochNumber epoch : {5, 3000, 5999}) expect_map(epoch);
  add_request({.epoch = 3002, .base_map = *results.at(3000)});
  add_request({.epoch = 2997, .base_map = *results.at(3000)});
  EXPECT_EQ(answer_queries(), 2 + 1 + 3);
  for (const EpochNumber epoch : {2997, 3002}) expect_map(epoch);
}

TEST_F(PastMapsTest, VisitsEachEpochOfARangeOnce) {
  for (const bool can_rewind : {true, false}) {
    has_previous_records = can_rewind;
    EpochNumber next_epoch = 4000;
    add_request({.epoch = 4700,
                 .visit_map = [&](const ClusterMap& map,
                                  const auto&) { EXPECT_EQ(map.get_state().contents.hash, hashes[next_epoch++]); },
                 .first_visited_epoch = 4000,
                 .max_visits_per_page = 7,
                 .sections = kPlacementSections});
    answer_queries();
    EXPECT_EQ(next_epoch, 4701);
    expect_map(4700);
  }
}

TEST_F(PastMapsTest, DoesNotReplayTheWholeHistoryWhenTheMemberLags) {
  add_request({.epoch = 5990});
  answer_queries([](pb::HistoryPage& page) {
    page.set_newest_epoch(5990);
    if (page.query().rewinds()) page.clear_rewound_count();
  });
  EXPECT_EQ(query_count, 2);
  EXPECT_TRUE(results.empty());
  past_maps->retry_requests();
  EXPECT_EQ(answer_queries(), 10);
  expect_map(5990);
}

TEST_F(PastMapsTest, RepeatsAQueryThatTheRelayCouldNotRead) {
  add_request({.epoch = 5});
  answer_queries([](pb::HistoryPage& page) {
    page.clear_deltas();
    page.set_error("no upstream relay answered");
  });
  EXPECT_TRUE(results.empty());
  ASSERT_TRUE(past_maps->has_postponed_requests());
  past_maps->retry_requests();
  answer_queries();
  expect_map(5);
}

TEST_F(PastMapsTest, ReportsACorruptForwardDeltaOnlyToTheRequestsThatNeedIt) {
  for (const EpochNumber epoch : {9, 10, 30}) add_request({.epoch = epoch});
  answer_queries([](pb::HistoryPage& page) {
    for (pb::EpochDelta& delta : *page.mutable_deltas()) {
      if (delta.epoch() == 10) delta.mutable_writes(0)->set_value("corrupt");
    }
  });
  expect_map(9);
  for (const EpochNumber epoch : {10, 30}) EXPECT_EQ(results.at(epoch).error().code, ErrorCode::kHashMismatch);
}

TEST_F(PastMapsTest, ReportsTrimmedCorruptAndUnreplicatedEpochs) {
  store->get_history().trim_rows({.epoch_count = 5000});
  for (const EpochNumber epoch : {1000, 5999}) add_request({.epoch = epoch});
  answer_queries([](pb::HistoryPage& page) {
    if (page.rewound_count() > 0) page.clear_previous_records();
  });
  EXPECT_EQ(results.at(1000).error().code, ErrorCode::kNotFound);
  EXPECT_THAT(results.at(1000).error().message, testing::HasSubstr("its oldest is 1001"));
  EXPECT_EQ(results.at(5999).error().code, ErrorCode::kHashMismatch);
  add_request({.epoch = 5000});
  answer_queries([](pb::HistoryPage& page) {
    page.clear_deltas();
    page.set_newest_epoch(4999);
  });
  EXPECT_FALSE(results.contains(5000));
  EXPECT_TRUE(past_maps->has_postponed_requests());
}

}  // namespace
}  // namespace clustermap::client
