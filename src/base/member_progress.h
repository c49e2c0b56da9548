#pragma once

#include <optional>
#include <string>

#include "base/ids.h"

// What a member records outside its data directory, so that it detects a store that has lost synced writes.
namespace clustermap {

// Numbers that a generation has used, and that the generation after a restore must exceed.
struct GenerationCounters {
  EpochNumber epoch = 0;
  CommandIndex command_index = 0;
  PoolId pool_id = 0;
};

// After a power loss, the recorded counters are less than this far below those that the member has used.
inline constexpr GenerationCounters kMaxUnsyncedCounters{.epoch = 100, .command_index = 100'000, .pool_id = 1 << 16};

inline constexpr size_t kSyncPositionBytes = 16;

// What one sync of the store with `store_identity` changes.
struct ProgressUpdate {
  std::string store_identity{};
  std::string sync_position{};  // Empty if it is unchanged.
  std::optional<EpochNumber> epoch{};
  GenerationCounters counters{};  // Ignored unless its epoch exceeds the recorded one.
};

// A store that replaces a lost one records its epochs at once, and its sync position only once it has recovered. The
// two therefore name their stores separately. The strings are empty if nothing is recorded, or if the record is
// damaged.
struct MemberProgress {
  std::string position_identity{};
  std::string sync_position{};
  std::string epoch_identity{};
  EpochNumber epoch = 0;
  GenerationCounters counters{};  // The highest of any store.

  void apply_update(const ProgressUpdate& update) {
    if (!update.sync_position.empty()) {
      position_identity = update.store_identity;
      sync_position = update.sync_position;
    }
    if (update.epoch) {
      epoch_identity = update.store_identity;
      epoch = *update.epoch;
    }
    if (update.counters.epoch > counters.epoch) counters = update.counters;
  }
};

}  // namespace clustermap
