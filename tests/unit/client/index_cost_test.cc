// The work of indexing one epoch, in CPU time relative to one pass over the daemons and in copies of the section.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <ctime>
#include <random>

#include "canary/index_checker.h"
#include "client/index/map_state.h"
#include "map/placement.h"
#include "records/shared_store.h"
#include "unit/client/epoch_builder.h"

namespace clustermap::client {
namespace {

using namespace test;

constexpr DaemonId kDaemonCount = 40'000;
constexpr PoolId kClassCount = 1000;

// The least of three runs.
double measure_cpu_seconds(const ClusterMap& previous, const VerifiedEpochPtr& epoch) {
  std::clock_t least_ticks = std::numeric_limits<std::clock_t>::max();
  for (int run = 0; run < 3; ++run) {
    const std::clock_t start = std::clock();
    advance_map(previous, epoch);
    least_ticks = std::min(least_ticks, std::clock() - start);
  }
  return static_cast<double>(least_ticks) / CLOCKS_PER_SEC;
}

void put_daemon(EpochBuilder& builder, DaemonId id, PoolId class_index) {
  fb::DaemonT daemon = make_daemon(id);
  daemon.device_class = "class" + std::to_string(class_index % kClassCount);
  builder.put_object(daemon);
}

std::vector<map::TopologyView::Entry> list_daemons(const map::TopologyView& topology) {
  std::vector<map::TopologyView::Entry> entries;
  topology.visit_hosts([&](const map::TopologyView::Host& host) {
    for (const auto& daemon : host.daemons) entries.push_back({host.item.hash, host.rack_hash, daemon});
  });
  return entries;
}

TEST(IndexCostTest, AThousandNewDeviceClassesCostAboutOnePassOverTheDaemons) {
  EpochBuilder builder;
  for (DaemonId id = 0; id < kDaemonCount; ++id) put_daemon(builder, id, id);
  const ClusterMap without_pools = advance_map({}, builder.seal_delta());
  builder.put_object(make_pool(kClassCount + 1, 8, 3));
  VerifiedEpochPtr epoch = builder.seal_delta();
  const double pass_seconds = measure_cpu_seconds(without_pools, epoch);
  ClusterMap map = advance_map(without_pools, epoch);

  for (PoolId id = 1; id <= kClassCount; ++id) {
    fb::PoolT pool = make_pool(id, 8, 3);
    pool.device_class = "class" + std::to_string(id % kClassCount);
    builder.put_object(pool);
  }
  epoch = builder.seal_delta();
  const double pools_seconds = measure_cpu_seconds(map, epoch);
  map = advance_map(map, epoch);
  EXPECT_EQ(get_topology(map.get_state().contents.records, "class7").hosts.get_daemon_count(),
            kDaemonCount / kClassCount);

  for (DaemonId id = 0; id < kClassCount; ++id) put_daemon(builder, id, id + 1);
  const double moves_seconds = measure_cpu_seconds(map, builder.seal_delta());
  RecordProperty("milliseconds", fmt::format("{} {} {}", 1e3 * pass_seconds, 1e3 * pools_seconds, 1e3 * moves_seconds));
  EXPECT_LT(pools_seconds, 20 * pass_seconds);
  EXPECT_LT(moves_seconds, 3 * pass_seconds);
}

TEST(IndexCostTest, ReweightsAmongManyHostsRarelyCopyTheSection) {
  constexpr int kEpochCount = 1500;
  EpochBuilder builder;
  for (DaemonId id = 0; id < kDaemonCount; ++id) builder.put_object(make_daemon(id, 1));
  builder.put_object(make_pool(1, 8, 3));
  ClusterMap map;
  StoreWriter writer;
  std::mt19937 random(1);
  int generation_count = 0;
  for (int index = 0; index < kEpochCount; ++index) {
    fb::DaemonT daemon = make_daemon(random() % kDaemonCount, 1);
    daemon.weight += index;
    builder.put_object(daemon);
    map = advance_map(map, builder.seal_delta());
    generation_count += writer.publish_epoch(map.get_state().contents) ? 1 : 0;
    // An epoch replaces at most about 256 hosts, and a compaction starts after garbage of half the section.
    ASSERT_LT(generation_count, 3 + index / 300);
  }
  RecordProperty("generation_count", generation_count);
}

// Returns the least number of bytes by which the executor's index grows for one of ten reweights. The pools use
// `class_count` device classes, and the daemons none.
ptrdiff_t measure_reweight_bytes(PoolId class_count) {
  EpochBuilder builder;
  for (DaemonId id = 0; id < 4000; ++id) builder.put_object(make_daemon(id));
  for (PoolId id = 0; id <= class_count; ++id) {
    fb::PoolT pool = make_pool(id + 1, 8, 3);
    if (id < class_count) pool.device_class = "class" + std::to_string(id);
    builder.put_object(pool);
  }
  VerifiedEpochPtr epoch = builder.seal_delta();
  canary::IndexChecker checker(epoch->state.records);
  ptrdiff_t least_byte_count = PTRDIFF_MAX;
  for (DaemonId id = 0; id < 10; ++id) {
    fb::DaemonT daemon = make_daemon(id);
    daemon.weight *= 2;
    builder.put_object(daemon);
    const VerifiedEpochPtr previous = std::exchange(epoch, builder.seal_delta());
    const RecordSet previous_indexes = checker.get_indexes();
    checker.check_delta(*epoch->delta, previous->state.records, epoch->state.records);
    if (checker.get_indexes().count_unshared_bytes(previous_indexes) > 0) continue;  // A compaction.
    // The root of an index is the last object that an update appends to the segment.
    const auto get_root = [](const RecordSet& set) {
      return static_cast<const char*>(set.find_index(Section::kTopology));
    };
    least_byte_count = std::min(least_byte_count, get_root(checker.get_indexes()) - get_root(previous_indexes));
  }
  return least_byte_count;
}

// Known issue K48: each update rewrites the list of all topologies. No fuel counts that work, so a fence waits longer
// behind a flood of reweights.
TEST(IndexCostTest, TheCheckOfAReweightDoesNotGrowWithOtherDeviceClasses) {
  const ptrdiff_t reference_bytes = measure_reweight_bytes(0);
  const ptrdiff_t many_classes_bytes = measure_reweight_bytes(950);
  RecordProperty("byte_counts", fmt::format("{} {}", reference_bytes, many_classes_bytes));
  ASSERT_GT(reference_bytes, 0);
  ASSERT_LT(many_classes_bytes, PTRDIFF_MAX);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(many_classes_bytes, 2 * reference_bytes), "many_classes_bytes");
}

TEST(IndexCostTest, PlacementIsTheSameWhileBucketsAreSplit) {
  constexpr DaemonId kMaxDaemonCount = 12'000;
  EpochBuilder builder;
  builder.put_object(make_pool(1, 16, 3));
  ClusterMap map;
  std::mt19937 random(1);
  std::set<size_t> bucket_counts;
  for (int index = 0; index < 120; ++index) {
    for (int count = index % 2 == 0 ? 1000 : 1; count > 0; --count) {
      fb::DaemonT daemon = make_daemon(random() % kMaxDaemonCount, 1);
      daemon.weight *= 1 + random() % 3;
      daemon.is_in = random() % 10 != 0;
      index < 70 ? builder.put_object(daemon) : builder.write_record(make_key(daemon), std::nullopt);
    }
    map = advance_map(map, builder.seal_delta());

    const RecordSet& records = map.get_state().contents.records;
    const map::TopologyView& topology = get_topology(records, "").hosts;
    const map::Topology expected(records, "");
    bucket_counts.insert(topology.get_bucket_count());
    ASSERT_EQ(topology.get_host_count(), expected.get_host_count());
    ASSERT_EQ(list_daemons(topology), list_daemons(expected));
    const fb::Pool& pool = *map::find_decoded<fb::Pool>(records, map::make_pool_key(1));
    for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
      ASSERT_EQ(map::locate_pg(records, get_topology(records, ""), pool, pg)->daemons,
                map::locate_pg(records, expected, pool, pg)->daemons);
    }
  }
  EXPECT_EQ(bucket_counts, (std::set<size_t>{16, 32, 64}));
}

}  // namespace
}  // namespace clustermap::client
