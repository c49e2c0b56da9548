// Times the plans of the balancer, a drain and a fill on an uneven map: three sites of different sizes, hosts with 8 to
// 32 disks of 4 to 20 TiB, a tenth of them SSDs, and pools whose PG sizes are log-normal.
// Usage: plan-benchmark DAEMON_COUNT PLACEMENT_VERSION USED_PERCENT [SEED]. There are 32.768 PGs for each daemon.
#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "balancer/balancer.h"
#include "balancer/pg_count_advice.h"
#include "balancer/pg_table.h"
#include "balancer/reweight_plan.h"
#include "unit/placement/map_builder.h"

using namespace clustermap;
using nlohmann::json;

namespace {

struct Cluster {
  RecordSet records;
  balancer::Usage usage{.max_ratio = 0.9};
  std::vector<fb::DaemonT> daemons;
};

void add_daemons(Cluster& cluster, uint32_t daemon_count, std::mt19937& random_engine) {
  for (uint32_t host = 0; cluster.daemons.size() < daemon_count; ++host) {
    const uint64_t weight = 4 * (1 + random_engine() % 5);
    for (uint32_t count = 8 + random_engine() % 25; count > 0 && cluster.daemons.size() < daemon_count; --count) {
      fb::DaemonT& daemon = cluster.daemons.emplace_back(test::make_daemon(cluster.daemons.size()));
      daemon.host = "host" + std::to_string(host);
      daemon.rack = "rack" + std::to_string(host / 10);
      daemon.site = "site" + std::to_string(host / 10 % 10 % 3);
      daemon.device_class = random_engine() % 10 == 0 ? "ssd" : "hdd";
      daemon.weight *= daemon.device_class == "ssd" ? 2 : weight;
      test::put_object(cluster.records, daemon);
    }
  }
}

void add_pools(Cluster& cluster, uint32_t placement_version, std::mt19937& random_engine) {
  const auto total_count = static_cast<double>(cluster.daemons.size()) * 32.768;
  // The share of the PGs, the size, erasure_k, the device class and the relative size of a copy.
  const std::vector<std::tuple<double, uint32_t, uint32_t, std::string, double>> rows{{0.5, 3, 0, "hdd", 1},
                                                                                      {0.25, 6, 4, "hdd", 1.5},
                                                                                      {0.125, 3, 0, "hdd", 0.2},
                                                                                      {0.124, 3, 0, "ssd", 0.2},
                                                                                      {0.001, 3, 0, "", 0}};
  for (PoolId id = 1; const auto& [share, size, erasure_k, device_class, relative_bytes] : rows) {
    fb::PoolT pool = test::make_pool(id++, std::lround(share * total_count), size, erasure_k);
    pool.device_class = device_class;
    pool.placement_version = placement_version;
    if (placement_version > 1) pool.copies_per_site = size / 3;
    test::put_object(cluster.records, pool);
    std::lognormal_distribution distribution(0.0, 0.5);
    for (uint32_t pg = 0; pg < pool.pg_count; ++pg)
      cluster.usage.copy_bytes[pool.id].push_back(
          static_cast<float>(1e10 * relative_bytes * distribution(random_engine)));
  }
}

// Scales the capacities so that the daemons are `used_ratio` full in all.
void report_usage(Cluster& cluster, double used_ratio) {
  const balancer::ChangedRecords records(cluster.records);
  const balancer::PgTable table(records, cluster.usage, balancer::list_pools(records));
  double total_bytes = 0;
  double total_weight = 0;
  for (const balancer::PgTable::Daemon& daemon : table.daemons) {
    double bytes = 0;
    for (const uint32_t index : daemon.pg_indexes) bytes += table.pgs[index].bytes;
    cluster.usage.daemons[daemon.id] = {bytes, static_cast<double>(daemon.weight)};
    total_bytes += bytes;
    total_weight += static_cast<double>(daemon.weight);
  }
  for (auto& [id, daemon] : cluster.usage.daemons) daemon.capacity_bytes *= total_bytes / total_weight / used_ratio;
}

void time_plan(const std::string& name, const std::function<json()>& make_plan) {
  const auto start_time = std::chrono::steady_clock::now();
  const json result = make_plan();
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  std::cout << name << ": " << duration.count() << " s " << result << '\n' << std::flush;
}

json describe_balance(const Cluster& cluster, const balancer::BalanceOptions& options) {
  const balancer::BalancePlan plan = *balancer::plan_balance(cluster.records, cluster.usage, options);
  return {{"moves", plan.move_count},
          {"deviation", plan.deviation},
          {"final_deviation", plan.final_deviation},
          {"primary_changes", plan.primary_change_count},
          {"final_primary_deviation", plan.final_primary_deviation},
          {"step_overrides", plan.step_changes.size()}};
}

// The usage of the fullest device class, in one site if the pools fill each, without the daemons of `ids`. No drain can
// leave every daemon below it.
double compute_min_ratio(const Cluster& cluster, const std::vector<DaemonId>& ids, bool separates_sites) {
  std::map<std::string, balancer::Usage::Daemon> groups;
  for (const fb::DaemonT& daemon : cluster.daemons) {
    balancer::Usage::Daemon& group = groups[daemon.device_class + (separates_sites ? daemon.site : "")];
    group.projected_bytes += cluster.usage.daemons.at(daemon.id).projected_bytes;
    if (!std::ranges::binary_search(ids, DaemonId{daemon.id}))
      group.capacity_bytes += cluster.usage.daemons.at(daemon.id).capacity_bytes;
  }
  double ratio = 0;
  for (const auto& [name, group] : groups) ratio = std::max(ratio, group.projected_bytes / group.capacity_bytes);
  return ratio;
}

json describe_reweight(const Cluster& cluster, const std::vector<DaemonId>& ids, uint64_t weight) {
  const auto plan = *balancer::plan_reweight(cluster.records, cluster.usage, ids, weight * test::kUnitWeight, 0.05);
  uint64_t move_count = 0;
  for (const balancer::PoolMovement& pool : plan.movement) move_count += pool.moved_count;
  return {{"moves", move_count},
          {"overflow", plan.overflow ? plan.overflow->used_ratio : 0},
          {"step_overrides", plan.step.earlier_changes.size() + plan.step.later_changes.size()}};
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count < 4) throw std::invalid_argument("usage: DAEMON_COUNT PLACEMENT_VERSION USED_PERCENT [SEED]");
  std::mt19937 random_engine(argument_count > 4 ? std::stoul(arguments[4]) : 0);
  Cluster cluster;
  add_daemons(cluster, std::stoul(arguments[1]), random_engine);
  add_pools(cluster, std::stoul(arguments[2]), random_engine);
  time_plan("placing every PG", [&] { return report_usage(cluster, std::stod(arguments[3]) / 100), json(); });
  using Goal = balancer::BalanceOptions::Goal;
  time_plan("balance bytes", [&] { return describe_balance(cluster, {}); });
  time_plan("balance pgs", [&] { return describe_balance(cluster, {.goal = Goal::kPgs}); });
  time_plan("balance primaries", [&] { return describe_balance(cluster, {.goal = Goal::kPrimaries}); });
  time_plan("leader's step", [&] {
    return describe_balance(cluster, {.max_step_change_count = 500, .plans_later_steps = false})["step_overrides"];
  });
  time_plan("advise", [&] { return balancer::advise_pg_counts(cluster.records, cluster.usage, {})->size(); });
  std::map<std::string, std::vector<DaemonId>> selections;
  for (const fb::DaemonT& daemon : cluster.daemons) {
    if (daemon.host == "host7") selections["host"].emplace_back(daemon.id);
    if (daemon.rack == "rack4") selections["rack"].emplace_back(daemon.id);
    if (std::stoul(daemon.host.substr(4)) % 10 == 3) selections["tenth"].emplace_back(daemon.id);
  }
  for (const auto& [name, ids] : selections) {
    time_plan("drain " + name, [&] {
      json result = describe_reweight(cluster, ids, 0);
      result["min_ratio"] = compute_min_ratio(cluster, ids, std::stoul(arguments[2]) > 1);
      return result;
    });
    Cluster expanded = cluster;
    for (fb::DaemonT daemon : cluster.daemons) {
      if (!std::ranges::binary_search(ids, DaemonId{daemon.id})) continue;
      daemon.id += cluster.daemons.size();
      daemon.host += "-new";
      daemon.weight = 0;
      test::put_object(expanded.records, daemon);
    }
    std::vector<DaemonId> new_ids;
    for (const DaemonId id : ids) new_ids.emplace_back(id + cluster.daemons.size());
    time_plan("fill " + name, [&] { return describe_reweight(expanded, new_ids, 12); });
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
