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
    daemon.site = entry.at("site");
    daemon.weight *= entry.at("weight").get<uint64_t>();
    daemon.is_in = entry.at("is_in");
    test::put_object(records, daemon);
  }
  fb::PoolT object = test::make_pool(1, input.at("pg_count"), input.at("size"), input.at("erasure_k"));
  object.placement_version = input.at("placement_version");
  object.copies_per_site = input.at("copies_per_site");
  object.sites = input.at("sites");
  test::put_object(records, object);
  const fb::Pool& pool = *map::find_decoded<fb::Pool>(records, map::make_pool_key(1));

  std::vector<uint32_t> daemon_ids(size_t{pool.pg_count()} * pool.size(), map::kNoDaemon);
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_s = [&] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  };
  if (argument_count > 1 && std::string_view(arguments[1]) == "--balance") {
    const balancer::BalancePlan plan = *balancer::plan_balance(records, {}, {1});
    std::cout << nlohmann::json{{"move_count", plan.move_count},
                                {"deviation", plan.deviation},
                                {"final_deviation", plan.final_deviation},
                                {"s", get_elapsed_s()}}
              << '\n';
    return 0;
  }
  const map::Topology topology(records, "");
  const double build_s = get_elapsed_s();
  for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
    const auto placement = map::locate_pg(records, topology, pool, pg);
    std::ranges::transform(placement->daemons, &daemon_ids[size_t{pg} * pool.size()], map::encode_daemon_id);
  }
  const double rate = pool.pg_count() / (get_elapsed_s() - build_s);
  std::vector<std::vector<uint32_t>> mappings;
  for (auto id = daemon_ids.begin(); id != daemon_ids.end(); id += pool.size())
    mappings.emplace_back(id, id + pool.size());
  std::cout << nlohmann::json{{"mappings", mappings}, {"mappings_per_s", rate}} << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
