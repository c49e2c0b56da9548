#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "records/epoch_state.h"

// Reads the directory of a MapCache without locking or changing it.
namespace clustermap::client {

inline constexpr std::string_view kMarkName = "high-water-mark";
inline constexpr std::string_view kSnapshotName = "snapshot";
inline constexpr std::string_view kSegmentPrefix = "deltas-";

struct CachedEpoch {
  EpochState state;  // The newest intact epoch, or epoch 0.
  size_t snapshot_bytes = 0;
  size_t delta_bytes = 0;
};

std::set<std::filesystem::path> list_files(const std::filesystem::path& directory, std::string_view prefix);
// The sections for which the snapshot verifies. `expected_sections` are preferred, and are the default.
SectionMask detect_snapshot_sections(const std::filesystem::path& directory, SectionMask expected_sections);
// Verifies every epoch hash. `on_epoch` receives each intact epoch, in ascending order.
CachedEpoch read_cached_epoch(const std::filesystem::path& directory, SectionMask sections,
                              const std::function<void(const EpochState&)>& on_epoch = {});

}  // namespace clustermap::client
