#include "chain.h"

#include "map/keys.h"

namespace clustermap::restore_simulation {
namespace {

constexpr uint64_t kMaxRestoreCount = 5;
constexpr uint64_t kMaxStepCount = 30;

// Forgets each restriction that the restore was permitted to lose.
void check_restrictions(World& world, const Operator& restorer, Statistics& statistics) {
  const auto is_awaited = [&](DaemonId id) { return restorer.get_awaited_daemon_ids().contains(id); };
  const auto has_sent_hash = [&](DaemonId id) { return is_awaited(id) && !restorer.get_hashless_ids().contains(id); };
  std::erase_if(world.restrictions, [&](const auto& entry) {
    const auto& [key, restriction] = entry;
    if (world.get_state().records.find_record(key).has_value() == restriction.is_record_present) {
      ++statistics["restriction kept"];
      return false;
    }
    if (restorer.get_outcome().outcome() != pb::RestoreState::COMPLETE) {
      ++statistics["restriction lost: accepted"];
    } else if (restorer.has_applied_unchosen_entry() && key.starts_with(map::kBlocklistPrefix)) {
      ++statistics["restriction lost: the operator applied an entry that was never chosen"];
    } else if (world.has_forked && std::ranges::none_of(restriction.confirming_ids, has_sent_hash)) {
      ++statistics["restriction lost: a fork, and no hash from the daemons that confirmed it"];
    } else {
      check_promise(std::ranges::none_of(restriction.confirming_ids, is_awaited), "a complete restore has lost " + key);
      ++statistics["restriction lost: no daemon was up both in the source and at the barrier"];
    }
    return true;
  });
}

}  // namespace

void run_chain(uint64_t seed, Statistics& statistics) {
  World world(seed);
  std::optional<Operator> restorer;
  bool has_used_wrong_clock = false;
  world.on_repeated_number = [&](const std::string& description, const std::string& generation) {
    const bool is_accepted = restorer->get_outcome().outcome() != pb::RestoreState::COMPLETE;
    check_promise((has_used_wrong_clock || restorer->has_wrong_clock()) &&
                      (is_accepted || !restorer->get_seen_generations().contains(generation)),
                  description + " is used twice");
    ++statistics[is_accepted ? "number repeated: a wrong clock, and an accepted loss"
                             : "number repeated: a wrong clock, and no trace of its generation"];
  };
  const auto run_steps = [&] {
    for (uint64_t count = world.draw_below(kMaxStepCount); count > 0; --count) world.run_random_step();
  };
  run_steps();
  for (uint64_t count = 1 + world.draw_below(kMaxRestoreCount); count > 0; --count) {
    if (!is_restoring(world.get_state().records) && world.draw_chance(20)) world.fork_generation();
    world.lose_majority();
    const bool is_finished = restorer.emplace(world, statistics).restore_cluster();
    has_used_wrong_clock |= restorer->has_wrong_clock();
    statistics["abandoned"] += is_finished ? 0 : 1;
    if (!is_finished) continue;
    check_restrictions(world, *restorer, statistics);
    run_steps();
  }
}

}  // namespace clustermap::restore_simulation
