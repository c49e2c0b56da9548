#include "start_states.h"

#include <map>
#include <nlohmann/json.hpp>

#include "base/encoding.h"
#include "records/sha256.h"

namespace clustermap::server {
namespace {

constexpr size_t kAccessDigestBytes = 12;

}  // namespace

std::string compute_access_digest(std::string_view access) {
  const Digest digest = compute_sha256({access});
  return encode_hex(to_view(digest).substr(0, kAccessDigestBytes));
}

std::vector<StartState> read_start_states(const RecordSet& records, std::string_view key) {
  std::vector<StartState> states;
  if (const auto text = records.find_record(key)) {
    for (const nlohmann::json& row : nlohmann::json::parse(*text))
      states.push_back({row.at(0), row.at(1), row.at(2), row.at(3), row.size() > 4 ? row[4].get<uint64_t>() : 0});
  }
  return states;
}

std::string encode_start_states(const std::vector<StartState>& states) {
  std::map<uint64_t, const StartState*> states_by_version;
  for (const StartState& state : states) states_by_version[state.version] = &state;
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [version, state] : states_by_version) {
    rows.push_back({state->source_index, version, state->access_digest, state->is_deleted});
    if (state->absence_epoch != 0) rows.back().push_back(state->absence_epoch);
  }
  return rows.dump();
}

}  // namespace clustermap::server
