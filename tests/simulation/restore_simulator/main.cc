#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "chain.h"

int main(int argument_count, char** arguments) try {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1000;
  CLI::App app("Runs seeded chains of restores, and prints the first violation of a promise");
  app.add_option("--first-seed", first_seed);
  app.add_option("--seed-count", seed_count);
  CLI11_PARSE(app, argument_count, arguments);
  clustermap::restore_simulation::Statistics statistics;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      clustermap::restore_simulation::run_chain(seed, statistics);
    } catch (const std::runtime_error& error) {
      fmt::print("seed {}: {}\n", seed, error.what());
      return 1;
    }
  }
  for (const auto& [name, count] : statistics) fmt::print("{:8} {}\n", count, name);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
