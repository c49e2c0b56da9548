#pragma once

#include <fmt/core.h>

#include "client/index/map_state.h"
#include "map/record_codec.h"

// Reads of a ClusterMap's records that throw the errors of its contract.
namespace clustermap::client {

inline const RecordSet& require_section(const ClusterMap::State& state, Section section) {
  constexpr std::array<const char*, kPublishedSectionCount> kNames = {"topology", "pools", "access"};
  if ((state.contents.sections & to_mask(section)) == 0) {
    throw ClientError("missing_section",
                      fmt::format("this call needs the {} section, which ClientOptions::sections omits",
                                  kNames[static_cast<size_t>(section)]));
  }
  return state.contents.records;
}

// Returns nullptr if the record is absent.
template <typename Table>
const Table* find_table(const ClusterMap::State& state, std::string_view key) {
  const auto value = require_section(state, get_section(key)).find_record(key);
  if (!value) return nullptr;
  const auto* table = map::decode_record<Table>(*value);
  if (table == nullptr) throw ClientError("malformed_record", fmt::format("record {} is malformed", key));
  return table;
}

}  // namespace clustermap::client
