// Times DaemonPgs on the reference map under the reference command mix, against placing every PG. Times are CPU time.
// The optional argument is the placement version.
#include <absl/random/zipf_distribution.h>
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <numeric>
#include <random>

#include "client/index/map_state.h"
#include "clustermap/pg_history.h"
#include "unit/client/epoch_builder.h"

namespace {

using namespace clustermap;

constexpr uint32_t kDaemonCount = 4000;
constexpr uint32_t kPoolCount = 16;
constexpr uint32_t kOverrideCount = 10'000;
constexpr uint32_t kRackDaemonCount = 200;
constexpr uint32_t kCommandCount = 12'000;  // 60 s.
constexpr uint32_t kCheckCount = 8;
constexpr DaemonId kOrdinaryDaemonId = 2345;

double measure_ms(const auto& operation) {
  const std::clock_t start_time = std::clock();
  operation();
  return static_cast<double>(std::clock() - start_time) * 1000 / CLOCKS_PER_SEC;
}

std::vector<PgId> place_all_pgs(const ClusterMap& map, DaemonId daemon_id) {
  std::vector<PgId> pgs;
  for (const PoolInfo& pool : map.list_pools()) {
    for (uint32_t pg = 0; pg < pool.pg_count; ++pg) {
      if (std::ranges::count(map.locate_pg(pool.id, pg).daemons, daemon_id) > 0) pgs.push_back({pool.id, pg});
    }
  }
  return pgs;
}

class Workload {
 public:
  Workload(uint32_t placement_version, uint32_t out_percent) : placement_version_(placement_version) {
    for (PoolId id = 1; id <= kPoolCount; ++id) builder_.put_object(make_pool(id, 8192, 3));
    for (DaemonId id = 0; id < kDaemonCount; ++id) {
      daemons_.push_back(test::make_daemon(id));
      daemons_.back().weight = 6'820'000;
      daemons_.back().is_in = id == 0 || id == kOrdinaryDaemonId || random_() % 100 >= out_percent;
      builder_.put_object(daemons_.back());
    }
    for (uint32_t index = 0; index < kOverrideCount; ++index) put_override(index);
  }

  ClusterMap seal_epoch() { return map_ = client::advance_map(map_, builder_.seal_delta()); }

  // A third of the way through the last rack fails, and at half it is marked out.
  void apply_command(uint32_t index) {
    for (DaemonId id = kDaemonCount - kRackDaemonCount; id < kDaemonCount; ++id) {
      if (index != kCommandCount / 3 && index != kCommandCount / 2) break;
      (index == kCommandCount / 3 ? daemons_[id].up : daemons_[id].is_in) = false;
      builder_.put_object(daemons_[id]);
    }
    const uint32_t percent = random_() % 100;
    if (percent < 11) {
      fb::DaemonT& daemon = daemons_[draw_zipf(kDaemonCount)];
      daemon.weight = (600 + random_() % 165) * 10'000;
      builder_.put_object(daemon);
    } else if (percent < 14) {
      change_spare_daemon();
    } else if (percent < 35) {
      put_override(draw_zipf(kOverrideCount));
    } else if (percent < 38) {
      fb::PoolT pool = make_pool(1 + draw_zipf(kPoolCount), 8192, 3);
      pool.quota_bytes = random_();
      builder_.put_object(pool);
    } else if (percent < 39) {
      const fb::PoolT pool = make_pool(kPoolCount + 1, 64, 4, 2);
      map_.find_pool(pool.id) ? builder_.write_record(test::make_key(pool), std::nullopt) : builder_.put_object(pool);
    } else {
      builder_.put_object(test::make_client("vm", std::to_string(index), {}));
    }
  }

 private:
  fb::PoolT make_pool(PoolId id, uint32_t pg_count, uint32_t size, uint32_t erasure_k = 0) const {
    fb::PoolT pool = test::make_pool(id, pg_count, size, erasure_k);
    pool.placement_version = placement_version_;
    return pool;
  }

  uint32_t draw_zipf(uint32_t count) { return absl::zipf_distribution<uint32_t>(count - 1, 1.1)(random_); }

  void put_override(uint32_t index) {
    const DaemonId id = random_() % (kDaemonCount - 2);
    builder_.put_object(test::make_override(1 + index % kPoolCount, index / kPoolCount, {id, id + 1, id + 2}));
  }

  // It has a host of its own, which is marked in and out and moves between racks.
  void change_spare_daemon() {
    fb::DaemonT daemon = test::make_daemon(2 * kDaemonCount);
    daemon.rack = daemons_[random_() % kDaemonCount].rack;
    daemon.is_in = random_() % 2 == 0;
    builder_.put_object(daemon);
  }

  uint32_t placement_version_;
  std::mt19937 random_{1};
  test::EpochBuilder builder_;
  std::vector<fb::DaemonT> daemons_;
  ClusterMap map_;
};

void measure_daemon(uint32_t placement_version, DaemonId daemon_id, uint32_t commands_per_epoch, uint32_t out_percent) {
  Workload workload(placement_version, out_percent);
  DaemonPgs pgs(daemon_id);
  ClusterMap map = workload.seal_epoch();
  const double first_ms = measure_ms([&] { pgs.update_map(map); });
  std::vector<double> durations_ms;
  double full_ms = 0;
  for (uint32_t index = 1; index <= kCommandCount; ++index) {
    workload.apply_command(index);
    if (index % commands_per_epoch != 0) continue;
    map = workload.seal_epoch();
    durations_ms.push_back(measure_ms([&] { pgs.update_map(map); }));
    if (index % (kCommandCount / kCheckCount) != 0) continue;
    full_ms += measure_ms([&] {
      if (place_all_pgs(map, daemon_id) != pgs.list_pgs()) throw std::runtime_error("DaemonPgs has other PGs");
    });
  }
  std::ranges::sort(durations_ms);
  fmt::print(
      "daemon={} commands_per_epoch={} out_percent={} pg_count={} first_ms={:.1f} mean_ms={:.3f} p99_ms={:.2f} "
      "max_ms={:.1f} "
      "all_pgs_ms={:.0f}\n",
      daemon_id, commands_per_epoch, out_percent, pgs.list_pgs().size(), first_ms,
      std::reduce(durations_ms.begin(), durations_ms.end()) / static_cast<double>(durations_ms.size()),
      durations_ms[durations_ms.size() * 99 / 100], durations_ms.back(), full_ms / kCheckCount);
}

}  // namespace

int main(int argument_count, char** arguments) try {
  const uint32_t version = argument_count > 1 ? std::stoul(arguments[1]) : 2;
  // The host of daemon 0 gets half of the reweights.
  for (const DaemonId daemon_id : {DaemonId{0}, kOrdinaryDaemonId}) {
    for (const uint32_t commands_per_epoch : {1, 10}) measure_daemon(version, daemon_id, commands_per_epoch, 0);
  }
  for (const uint32_t out_percent : {5, 10, 25}) measure_daemon(version, kOrdinaryDaemonId, 10, out_percent);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
