// Reads a pool and its daemons as JSON, and prints the daemons of every PG and the mapping rate.
// With --balance, prints the size of the balancer's plan instead.
#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>

#include "balancer/balancer.h"
#include "map/placement.h"
#include "unit/placement/map_builder.h"

using namespace clustermap;

int main(int argument_count, char** arguments) try {
  const auto input = nlohmann::json::parse(std::cin);
  RecordSet records;
  for (const auto& entry : input.at("daemons")) {
    fb::DaemonT daemon = test::make_daemon(entry.at("id"));
    daemon.host = entry.at("host");
    daemon.rack = entry.at("rack");
    daemon.weight *= entry.at("weight").get<uint64_t>();
    daemon.is_in = entry.at("is_in");
    test::put_object(records, daemon);
  }
  test::put_object(records, test::make_pool(1, input.at("pg_count"), input.at("size"), input.at("erasure_k")));
  const fb::Pool& pool = *map::find_decoded<fb::Pool>(records, map::make_pool_key(1));

  std::vector<std::vector<DaemonId>> mappings(pool.pg_count());
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_s = [&] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  };
  if (argument_count > 1 && std::string_view(arguments[1]) == "--balance") {
    const balancer::BalancePlan plan = *balancer::plan_balance(records, 1);
    std::cout << nlohmann::json{{"move_count", plan.move_count},
                                {"deviation", plan.deviation},
                                {"final_deviation", plan.final_deviation},
                                {"s", get_elapsed_s()}}
              << '\n';
    return 0;
  }
  const map::Topology topology(records, "");
  for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
    const auto placement = map::locate_pg(records, topology, pool, pg);
    for (const auto id : placement->daemons) mappings[pg].push_back(id.value());
  }
  const double rate = pool.pg_count() / get_elapsed_s();
  std::cout << nlohmann::json{{"mappings", mappings}, {"mappings_per_s", rate}} << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
