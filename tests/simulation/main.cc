// Runs the random simulation for a range of seeds, and exits with 1 at the first violation.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "feed_simulator/random_run.h"
#include "simulator/random_run.h"

namespace {

int run_seeds(clustermap::simulation::EventCounts (*run_simulation)(uint64_t), uint64_t first_seed,
              uint64_t seed_count) {
  clustermap::simulation::EventCounts event_counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      for (const auto& [name, count] : run_simulation(seed)) event_counts[name] += count;
    } catch (const std::exception& error) {
      fmt::print("seed {} failed: {}\n", seed, error.what());
      return 1;
    }
  }
  for (const auto& [name, count] : event_counts) fmt::print("{:>12} {}\n", count, name);
  fmt::print("{} seeds passed\n", seed_count);
  return 0;
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Deterministic simulation of replicas, or of relays and subscribers, under faults");
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  bool is_traced = false;
  bool simulates_feed = false;
  app.add_flag("--feed", simulates_feed, "Simulate relays and subscribers instead of replicas");
  app.add_option("--first-seed", first_seed);
  app.add_option("--seed-count", seed_count);
  app.add_flag("--trace", is_traced, "Log every fault, role change and answer");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_pattern("%v");
  spdlog::set_level(is_traced ? spdlog::level::debug : spdlog::level::off);
  return run_seeds(simulates_feed ? clustermap::simulation::feeds::run_random_simulation
                                  : clustermap::simulation::run_random_simulation,
                   first_seed, seed_count);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
