// Reads a pool and its daemons as JSON, and prints the daemons of every PG and the mapping rate.
#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>

#include "map/placement.h"
#include "unit/placement/map_builder.h"

using namespace clustermap;

int main() try {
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
  const map::Topology topology(records, "");
  for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
    const auto placement = map::locate_pg(records, topology, pool, pg);
    for (const auto id : placement->daemons) mappings[pg].push_back(id.value());
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  std::cout << nlohmann::json{{"mappings", mappings}, {"mappings_per_s", pool.pg_count() / elapsed.count()}} << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
