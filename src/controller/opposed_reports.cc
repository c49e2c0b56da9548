#include "controller/opposed_reports.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <queue>
#include <tuple>

#include "base/check.h"

namespace clustermap::controller {

std::vector<DaemonId> select_losers(const std::map<DaemonId, OpposedDaemon>& daemons) {
  enum class Outcome { kUndecided, kStays, kLoses };
  struct State {
    Outcome outcome = Outcome::kUndecided;
    size_t affinity = 0;  // Its opponents that lose, and the daemons of its host that stay.
  };
  absl::flat_hash_map<DaemonId, State> states;
  // A daemon is queued again whenever its priority rises, and only its first removal has an effect.
  std::priority_queue<std::tuple<size_t, size_t, int64_t, int64_t>> candidates;
  const auto queue_candidate = [&](DaemonId id, size_t affinity) {
    const OpposedDaemon& daemon = daemons.at(id);
    if (!daemon.is_running) return;
    candidates.emplace(affinity, daemon.win_count, -std::ssize(daemon.opponent_ids), -int64_t{id});
  };
  const auto raise_affinities = [&](const std::vector<DaemonId>& ids) {
    for (const DaemonId id : ids) {
      if (State& state = states[id]; state.outcome == Outcome::kUndecided) queue_candidate(id, ++state.affinity);
    }
  };
  absl::flat_hash_map<std::string_view, std::vector<DaemonId>> host_ids;
  for (const auto& [id, daemon] : daemons) {
    host_ids[daemon.host].push_back(id);
    queue_candidate(id, 0);
  }

  std::vector<DaemonId> loser_ids;
  while (!candidates.empty()) {
    const auto id = static_cast<DaemonId>(-std::get<3>(candidates.top()));
    candidates.pop();
    if (states[id].outcome != Outcome::kUndecided) continue;
    states[id].outcome = Outcome::kStays;
    raise_affinities(host_ids[daemons.at(id).host]);
    for (const DaemonId opponent_id : daemons.at(id).opponent_ids) {
      CHECK_INVARIANT(states[opponent_id].outcome != Outcome::kStays);
      if (std::exchange(states[opponent_id].outcome, Outcome::kLoses) == Outcome::kLoses) continue;
      loser_ids.push_back(opponent_id);
      raise_affinities(daemons.at(opponent_id).opponent_ids);
    }
  }
  std::ranges::sort(loser_ids);
  return loser_ids;
}

}  // namespace clustermap::controller
