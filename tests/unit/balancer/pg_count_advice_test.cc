#include "balancer/pg_count_advice.h"

#include <gtest/gtest.h>

#include "unit/placement/map_builder.h"

namespace clustermap::balancer {
namespace {

// 240 daemons of the class hdd, and 24 of the class ssd.
class PgCountAdviceTest : public testing::Test {
 protected:
  PgCountAdviceTest() {
    for (DaemonId id = 0; id < 264; ++id) {
      fb::DaemonT daemon = test::make_daemon(id);
      daemon.device_class = id < 240 ? "hdd" : "ssd";
      test::put_object(records, daemon);
    }
  }

  void add_pool(fb::PoolT pool, const std::string& device_class, float copy_bytes = 0) {
    pool.device_class = device_class;
    test::put_object(records, pool);
    usage.copy_bytes[pool.id].assign(pool.pg_count, copy_bytes);
  }

  std::vector<uint32_t> list_recommendations(const AdviceOptions& options = {}) {
    const auto items = advise_pg_counts(records, usage, options);
    std::vector<uint32_t> counts;
    for (const PgCountAdvice& advice : *items) counts.push_back(advice.recommended_pg_count);
    return counts;
  }

  RecordSet records;
  Usage usage;
};

TEST_F(PgCountAdviceTest, DividesEachDeviceClassEquallyAmongPoolsWithoutData) {
  add_pool(test::make_pool(1, 32, 3), "hdd");
  add_pool(test::make_pool(2, 32, 6, 4), "hdd");
  add_pool(test::make_pool(3, 32, 3), "ssd");
  add_pool(test::make_pool(4, 8, 3), "tape");
  EXPECT_EQ(list_recommendations(), std::vector<uint32_t>({4096, 2048, 1024, 8}));
  EXPECT_EQ(list_recommendations({"pool1", 200, 1.0}), std::vector<uint32_t>({16384}));
  EXPECT_EQ(advise_pg_counts(records, usage, {"pool5"}).error().code, ErrorCode::kNotFound);
}

TEST_F(PgCountAdviceTest, FollowsTheReportedBytesAndNeverLowersACount) {
  add_pool(test::make_pool(1, 32, 3), "hdd", 940);
  add_pool(test::make_pool(2, 32, 3), "hdd", 60);
  add_pool(test::make_pool(3, 1, 3), "hdd");
  add_pool(test::make_pool(4, 2048, 3), "hdd");
  add_pool(test::make_pool(5, 100, 3), "hdd");
  EXPECT_EQ(list_recommendations(), std::vector<uint32_t>({8192, 512, 32, 2048, 128}));
}

TEST_F(PgCountAdviceTest, RecommendsNoSplitThatOverloadsTheDaemons) {
  add_pool(test::make_pool(1, 2048, 3), "ssd");
  add_pool(test::make_pool(2, 32, 3), "ssd", 100);
  EXPECT_EQ(list_recommendations(), std::vector<uint32_t>({2048, 256}));
}

}  // namespace
}  // namespace clustermap::balancer
