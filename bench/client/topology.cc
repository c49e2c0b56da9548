// Measures an agent's CPU time for an epoch with one reweight, and a placement afterwards.
#include <fmt/core.h>

#include <ctime>
#include <random>

#include "client/index/map_state.h"
#include "records/shared_store.h"
#include "unit/client/epoch_builder.h"

using namespace clustermap;

namespace {

constexpr int kEpochCount = 3000;
constexpr int kPlacementRoundCount = 200;
constexpr uint32_t kPgCount = 4096;

double measure_mean_us(uint32_t count, const auto& run_once) {
  const std::clock_t start = std::clock();
  for (uint32_t index = 0; index < count; ++index) run_once(index);
  return 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / count;
}

struct Measurement {
  ClusterMap map;
  double epoch_us = 0;
  double placement_us = std::numeric_limits<double>::max();
};

Measurement measure_reweights(DaemonId host_count) {
  test::EpochBuilder builder;
  for (DaemonId id = 0; id < host_count; ++id) builder.put_object(test::make_daemon(id, 1));
  builder.put_object(test::make_pool(1, kPgCount, 3));
  ClusterMap map;
  StoreWriter writer;
  std::mt19937 random(1);
  const auto apply_reweight = [&](uint32_t index) {
    fb::DaemonT daemon = test::make_daemon(random() % host_count, 1);
    daemon.weight += index;
    builder.put_object(daemon);
    map = client::advance_map(map, builder.seal_delta());
    writer.publish_epoch(map.get_state().contents);
  };
  apply_reweight(0);
  const double epoch_us = measure_mean_us(kEpochCount, apply_reweight);
  return {map, epoch_us};
}

// The least time of a placement counts.
void measure_topology(DaemonId host_count) {
  Measurement measurement = measure_reweights(host_count);
  const auto locate_pg = [&](uint32_t index) { measurement.map.locate_pg(1, index % kPgCount); };
  for (int round = 0; round < kPlacementRoundCount; ++round) {
    measurement.placement_us = std::min(measurement.placement_us, measure_mean_us(2'000'000 / host_count, locate_pg));
  }
  fmt::print("| {} | {:.1f} | {:.2f} |\n", host_count, measurement.epoch_us, measurement.placement_us);
}

}  // namespace

int main() try {
  fmt::print("| hosts | epoch, us | placement, us |\n");
  for (const DaemonId host_count : {200, 8000, 40'000, 100'000}) measure_topology(host_count);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
