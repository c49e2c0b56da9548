#include "restore/lineage.h"

#include "protocol/generation_records.h"

namespace clustermap::restore {
namespace {

using Source = pb::Ancestry::Source;

bool has_other_hash(const std::map<uint64_t, std::string>& hashes, uint64_t number, const std::string& hash) {
  const auto entry = hashes.find(number);
  return entry != hashes.end() && entry->second != hash;
}

bool contradicts_state(const Input& input, const State& state) {
  const State& own = input.chosen;
  if (own.epoch == state.epoch && own.hash != state.hash) return true;
  if (has_other_hash(input.epoch_hashes, state.epoch, state.hash)) return true;
  if (own.block_count == 0 || state.block_count == 0) return false;
  return own.block_count == state.block_count ? own.chain_hash != state.chain_hash
                                              : has_other_hash(input.chain_hashes, state.block_count, state.chain_hash);
}

uint64_t get_last_epoch(const Source& source) { return source.epoch() + std::max(source.hashes_size(), 1) - 1; }

// Both are states of one generation.
CommonHistory compare_sources(const Source& own, const Source& other) {
  const uint64_t chosen_epoch = std::min(own.epoch(), other.epoch());
  bool has_fork = false;
  uint64_t epoch = std::min(get_last_epoch(own), get_last_epoch(other));
  for (; epoch > 0; --epoch) {
    const std::string_view own_prefix = find_hash_prefix(own, epoch);
    const std::string_view other_prefix = find_hash_prefix(other, epoch);
    const bool is_listed = !own_prefix.empty() && !other_prefix.empty();
    if (is_listed && own_prefix == other_prefix) break;
    if (epoch > chosen_epoch) continue;
    if (!is_listed && has_fork) return {0, 0};
    if (!is_listed) break;
    has_fork = true;
  }
  if (has_fork || other.epoch() <= own.epoch()) return {epoch, 0};
  // The next epoch has the unsealed writes of `own`, if all of them were chosen.
  return {own.chain_hashes_size() == 1 ? own.epoch() + 1 : epoch, own.command_index()};
}

}  // namespace

Source describe_source(const Input& input, const State& state) {
  Source source;
  source.set_generation(encode_generation(read_generation(state.records)));
  source.set_epoch(state.epoch);
  source.add_hashes(state.hash);
  source.set_next_epoch(UINT64_MAX);
  std::map<uint64_t, std::string> hashes = input.epoch_hashes;
  hashes[input.chosen.epoch] = input.chosen.hash;
  for (const State& pending : input.pending) hashes[pending.epoch] = pending.hash;
  for (uint64_t age = 1; age <= kMaxEarlierHashCount && hashes.contains(state.epoch - age); ++age)
    source.mutable_earlier_hashes()->append(hashes[state.epoch - age], 0, kHashPrefixBytes);
  if (input.is_cache) return source;
  source.set_command_index(state.command_index);
  source.add_chain_hashes(state.chain_hash);
  source.set_last_ballot(input.last_position.first);
  source.set_last_log_index(input.last_position.second);
  return source;
}

bool have_diverged(const Input& left, const Input& right) {
  return contradicts_state(left, right.chosen) || contradicts_state(right, left.chosen);
}

CommonHistory find_common_history(const Input& input, const pb::Ancestry& ancestry) {
  pb::Ancestry own_ancestry = read_ancestry(input.chosen.records);
  *own_ancestry.add_sources() = describe_source(input, input.chosen);
  const auto& sources = ancestry.sources();
  for (int index = own_ancestry.sources_size() - 1; index >= 0; --index) {
    const Source& own = own_ancestry.sources(index);
    // A finalization has added the first generation to a log that had none.
    const bool is_first_log = index == 0 && (own.generation().empty() || sources[0].generation().empty());
    const auto other =
        is_first_log ? sources.begin() : std::ranges::find(sources, own.generation(), &Source::generation);
    if (other != sources.end()) return compare_sources(own, *other);
  }
  return {0, 0};
}

}  // namespace clustermap::restore
