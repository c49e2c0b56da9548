#include "replaced_entries.h"

#include "lineage.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "replica/history_keys.h"

namespace clustermap::server {
namespace {

using replica::TailState;
// The first state is chosen. Each search returns the index of the first replaced state, or kNoIndex.
using Tail = std::span<const TailState>;
constexpr size_t kNoIndex = SIZE_MAX;

size_t find_matching_entry(Tail tail, const auto& is_replaced) {
  const auto state = std::ranges::find_if(tail.subspan(1), is_replaced, &TailState::position);
  return state == tail.end() ? kNoIndex : state - tail.begin();
}

// Returns the states that an input which has reached `limit` must descend from if they are chosen.
template <typename Number>
Tail select_reached_states(Tail tail, Number TailState::* field, Number limit) {
  return {tail.begin(), std::ranges::upper_bound(tail, limit, {}, field)};
}

// `is_ancestor` is true for a prefix of `states`. If that is empty, the input is of another bootstrap or is older.
size_t find_first_non_ancestor(Tail states, const auto& is_ancestor) {
  const auto state = std::ranges::partition_point(states, is_ancestor);
  return state == states.begin() || state == states.end() ? kNoIndex : state - states.begin();
}

size_t find_cache_conflict(Tail tail, const EpochState& cache) {
  if (!is_cache_of_history(cache.records, read_lineage(tail.front().records, tail.front().command_index)))
    return kNoIndex;
  const Tail states = select_reached_states(tail, &TailState::installed_epoch, cache.epoch);
  return find_first_non_ancestor(states, [&](const TailState& state) {
    if (!state.is_sealed || state.installed_epoch != cache.epoch)
      return !find_missing_version(state.records, cache.records, {1, state.command_index});
    return std::ranges::all_of(std::array{Section::kTopology, Section::kPools, Section::kAccess}, [&](Section section) {
      return state.records.get_section_digest(section) == cache.records.get_section_digest(section);
    });
  });
}

// Without a bootstrap id, only a common token shows that `records` are of the bootstrap of `state`. The tokens of
// version 1 do not count: every bootstrap writes them from config.toml.
bool has_common_bootstrap(const TailState& state, const RecordSet& records) {
  if (records.find_record(replica::kBootstrapIdKey)) return true;
  bool has_common_token = false;
  records.scan_records(map::kTokenPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto* token = map::decode_record<fb::Token>(value);
    has_common_token = token != nullptr && token->version() > 1 && state.records.find_record(key) == value;
    return !has_common_token;
  });
  return has_common_token;
}

size_t find_token_conflict(Tail tail, const replica::RecordedTokens& tokens) {
  if (find_divergence_index(tokens.records, tail.front().records) != UINT64_MAX) return kNoIndex;
  if (!has_common_bootstrap(tail.front(), tokens.records)) return kNoIndex;
  const auto is_ancestor = [&](const TailState& state) {
    bool has_tokens = true;
    tokens.records.scan_records(map::kTokenPrefix, {}, [&](std::string_view key, std::string_view value) {
      const auto* token = map::decode_record<fb::Token>(value);
      has_tokens = token == nullptr || !contains_index({{1, state.command_index}}, token->version()) ||
                   state.records.find_record(key) == value;
      return has_tokens;
    });
    return has_tokens;
  };
  const Tail states = select_reached_states(tail, &TailState::command_index, tokens.command_index);
  if (states.empty() || !is_ancestor(states.front())) return kNoIndex;
  // An entry's results are installed together, so no chosen state is between those of two chosen entries.
  const bool splits_entry = states.size() < tail.size() && states.back().command_index < tokens.command_index;
  return std::min(find_first_non_ancestor(states, is_ancestor), splits_entry ? states.size() : kNoIndex);
}

size_t find_omitted_entry(Tail tail, const RecordSet& records, CommandIndex command_index) {
  const replica::EntryHashes hashes = read_lineage(records, command_index).inputs.omitted_entries;
  return find_matching_entry(tail, [&](const pb::PaxosPosition& position) { return hashes.contains(position.hash()); });
}

size_t find_log_conflict(Tail tail, const replica::StoreSummary& other) {
  if (find_divergence_index(other.records, tail.front().records) != UINT64_MAX) return kNoIndex;
  // A prefix that ends before the tail has a higher ballot only if it is of another bootstrap.
  if (other.chosen_prefix.position().index() < tail[1].position.index()) return kNoIndex;
  return find_matching_entry(tail, [&](const pb::PaxosPosition& position) {
    return replica::is_entry_replaced(position, other.chosen_prefix);
  });
}

}  // namespace

std::optional<pb::PaxosPosition> find_replaced_entry(const replica::StoreSummary& store, const ChosenStates& chosen) {
  const Tail tail = store.tail_states;
  if (tail.size() <= 1) return std::nullopt;
  size_t index = kNoIndex;
  for (const replica::StoreSummary* other : chosen.stores) {
    index = std::min(
        {index, find_log_conflict(tail, *other), find_omitted_entry(tail, other->records, other->chosen_index)});
  }
  for (const replica::RecordedTokens& tokens : chosen.token_files) {
    index = std::min(
        {index, find_token_conflict(tail, tokens), find_omitted_entry(tail, tokens.records, tokens.command_index)});
  }
  for (const EpochState& cache : chosen.caches) index = std::min(index, find_cache_conflict(tail, cache));
  return index == kNoIndex ? std::nullopt : std::optional(tail[index].position);
}

}  // namespace clustermap::server
