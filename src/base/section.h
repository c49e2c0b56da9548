#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace clustermap {

// The first byte of a record's key selects its section.
enum class Section : uint8_t { kTopology, kPools, kAccess, kSystem };
inline constexpr size_t kPublishedSectionCount = 3;
inline constexpr size_t kSectionCount = 4;

// Bit N stands for the Section with value N.
using SectionMask = uint32_t;
inline constexpr SectionMask kPublishedSections = 0b0111;
inline constexpr SectionMask kAllSections = 0b1111;

constexpr SectionMask to_mask(Section section) { return 1U << static_cast<unsigned>(section); }

// A key with an unknown first byte belongs to the system section, so it is never published.
constexpr Section get_section(std::string_view key) {
  if (key.starts_with('t')) return Section::kTopology;
  if (key.starts_with('p')) return Section::kPools;
  if (key.starts_with('a')) return Section::kAccess;
  return Section::kSystem;
}

constexpr bool contains_key(SectionMask sections, std::string_view key) {
  return (sections & to_mask(get_section(key))) != 0;
}

// The host's own records, which are not FlatBuffers. The module cannot write them.
inline constexpr std::string_view kHostRecordPrefix = "s/module/";
// The active module's WebAssembly, and its SHA-256 in hexadecimal.
inline constexpr std::string_view kModuleCodeKey = "s/module/code";
inline constexpr std::string_view kModuleHashKey = "s/module/hash";
// The WebAssembly of the module that the latest finalization replaced, until a rollback.
inline constexpr std::string_view kPreviousCodeKey = "s/module/previous";
// Only in a map that release 0.4 or earlier has run: a command index, in decimal, after which it has written nothing.
inline constexpr std::string_view kCheckpointStartKey = "s/module/checkpoint_start";
// A pb::MapBudget.
inline constexpr std::string_view kMapBudgetKey = "s/module/budget";
// Only while an activation has steps left: a pb::Migration, and the WebAssembly of a module that is migrating down.
inline constexpr std::string_view kMigrationKey = "s/module/migration";
inline constexpr std::string_view kOutgoingCodeKey = "s/module/outgoing";

}  // namespace clustermap
