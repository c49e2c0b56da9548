#pragma once

#include <filesystem>
#include <optional>

#include "base/ids.h"
#include "os/files.h"

namespace clustermap::store {

// Numbers that a generation has used, and that the generation after a restore must exceed.
struct GenerationCounters {
  EpochNumber epoch = 0;
  CommandIndex command_index = 0;
  PoolId pool_id = 0;
};

// After a power loss, the file's counters are less than this far below those that the member has used.
inline constexpr GenerationCounters kMaxUnsyncedCounters{.epoch = 100, .command_index = 100'000, .pool_id = 1 << 16};

// Returns nullopt if `file` is absent, unreadable or damaged.
std::optional<GenerationCounters> read_counters(const std::filesystem::path& file);

// Keeps the counters of the highest epoch that a member has stored, outside its data directory.
class CountersFile {
 public:
  explicit CountersFile(std::filesystem::path path);

  // Does nothing unless the epoch exceeds the recorded one. Syncs as kMaxUnsyncedCounters requires. Only a restore
  // reads the file, so a failure is logged and does not stop the member.
  void raise_counters(const GenerationCounters& counters);

 private:
  std::filesystem::path path_;
  EpochNumber epoch_;
  std::optional<GenerationCounters> synced_counters_;
  std::optional<os::File> output_;
  bool has_logged_failure_ = false;
};

}  // namespace clustermap::store
