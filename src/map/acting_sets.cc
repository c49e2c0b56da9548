#include "map/acting_sets.h"

#include <algorithm>

namespace clustermap::map {
namespace {

// The daemons of the set with the given index in `pg_offsets`. Empty if the record is inconsistent.
std::span<const uint32_t> get_stored_daemons(const fb::ActingGroup& group, uint32_t index) {
  const auto* end_indexes = group.end_indexes();
  if (index >= flatbuffers::VectorLength(end_indexes)) return {};
  const size_t begin = index == 0 ? 0 : end_indexes->Get(index - 1);
  const size_t end = end_indexes->Get(index);
  if (begin >= end || end > flatbuffers::VectorLength(group.daemons())) return {};
  return {group.daemons()->data() + begin, end - begin};
}

std::span<const uint8_t> get_pg_offsets(const fb::ActingGroup* group) {
  if (group == nullptr || group->pg_offsets() == nullptr) return {};
  return {group->pg_offsets()->data(), group->pg_offsets()->size()};
}

uint8_t get_sequence(const fb::ActingGroup* group, uint32_t pg) {
  const uint32_t offset = pg % kActingGroupSize;
  return group != nullptr && offset < group->sequences()->size() ? group->sequences()->Get(offset) : 0;
}

void advance_sequence(fb::ActingGroupT& group, uint32_t offset) {
  if (offset >= group.sequences.size()) group.sequences.resize(offset + 1);
  if (++group.sequences[offset] != 0) return;
  if (offset >= group.wrap_counts.size()) group.wrap_counts.resize(offset + 1);
  ++group.wrap_counts[offset];
}

}  // namespace

bool has_valid_shape(const fb::Pool& pool, const DaemonList& daemons) {
  const size_t gap_count = std::ranges::count_if(daemons, [](const auto& id) { return !id; });
  if (daemons.empty() || pool.erasure_k() == 0) return gap_count == 0;
  return daemons.size() == pool.size() && gap_count < daemons.size();
}

bool is_consistent(const fb::ActingGroup& group) {
  const auto offsets = get_pg_offsets(&group);
  if (group.first_pg() % kActingGroupSize != 0 || group.sequences()->size() > kActingGroupSize ||
      offsets.size() != flatbuffers::VectorLength(group.end_indexes())) {
    return false;
  }
  size_t daemon_count = 0;
  for (uint32_t index = 0; index < offsets.size(); ++index) {
    const size_t size = get_stored_daemons(group, index).size();
    if (size == 0 || (index > 0 && offsets[index - 1] >= offsets[index])) return false;
    daemon_count += size;
  }
  return daemon_count == flatbuffers::VectorLength(group.daemons());
}

ActingSet get_acting_set(const fb::ActingGroup* group, uint32_t pg) {
  ActingSet set{pg, get_sequence(group, pg)};
  const auto offsets = get_pg_offsets(group);
  const auto offset = std::ranges::lower_bound(offsets, pg % kActingGroupSize);
  if (offset != offsets.end() && *offset == pg % kActingGroupSize) {
    set.daemons = decode_daemon_list(get_stored_daemons(*group, offset - offsets.begin()));
  }
  return set;
}

ActingSet find_acting_set(const RecordReader& records, PoolId pool_id, uint32_t pg) {
  return get_acting_set(find_decoded<fb::ActingGroup>(records, make_acting_group_key(pool_id, pg)), pg);
}

uint64_t count_acting_changes(const RecordReader& records, PoolId pool_id, uint32_t pg) {
  const auto* group = find_decoded<fb::ActingGroup>(records, make_acting_group_key(pool_id, pg));
  const uint32_t offset = pg % kActingGroupSize;
  const bool has_wrapped = group != nullptr && offset < flatbuffers::VectorLength(group->wrap_counts());
  return (has_wrapped ? uint64_t{group->wrap_counts()->Get(offset)} << 8 : 0) + get_sequence(group, pg);
}

std::vector<ActingSet> list_acting_sets(const fb::ActingGroup& group) {
  const auto offsets = get_pg_offsets(&group);
  std::vector<ActingSet> sets;
  sets.reserve(offsets.size());
  for (uint32_t index = 0; index < offsets.size(); ++index) {
    const uint32_t pg = group.first_pg() + offsets[index];
    sets.push_back({pg, get_sequence(&group, pg), decode_daemon_list(get_stored_daemons(group, index))});
  }
  return sets;
}

std::vector<uint32_t> list_changed_acting_pgs(const fb::ActingGroup* previous, const fb::ActingGroup* current) {
  std::vector<uint32_t> pgs;
  if (previous == nullptr && current == nullptr) return pgs;
  const uint32_t first_pg = (current != nullptr ? current : previous)->first_pg();
  // Each index is that of the first set whose offset has not been visited.
  const auto take_daemons = [](const fb::ActingGroup* group, uint32_t& index, uint32_t offset) {
    const auto offsets = get_pg_offsets(group);
    return index < offsets.size() && offsets[index] == offset ? get_stored_daemons(*group, index++)
                                                              : std::span<const uint32_t>();
  };
  for (uint32_t offset = 0, previous_index = 0, current_index = 0; offset < kActingGroupSize; ++offset) {
    if (!std::ranges::equal(take_daemons(previous, previous_index, offset),
                            take_daemons(current, current_index, offset))) {
      pgs.push_back(first_pg + offset);
    }
  }
  return pgs;
}

std::optional<fb::ActingGroupT> apply_acting_changes(const fb::ActingGroup* group, PoolId pool_id,
                                                     std::span<const ActingSet> changes) {
  fb::ActingGroupT result;
  result.pool_id = pool_id;
  result.first_pg = get_first_group_pg(changes.front().pg);
  result.change_count = (group == nullptr ? 0 : group->change_count()) + 1;
  if (group != nullptr)
    result.sequences.assign(group->sequences()->data(), group->sequences()->data() + group->sequences()->size());
  if (group != nullptr && group->wrap_counts() != nullptr)
    result.wrap_counts.assign(group->wrap_counts()->begin(), group->wrap_counts()->end());
  const auto finish_set = [&result](uint32_t offset) {
    if (result.daemons.size() == (result.end_indexes.empty() ? 0 : result.end_indexes.back())) return;
    result.pg_offsets.push_back(offset);
    result.end_indexes.push_back(result.daemons.size());
  };
  const auto offsets = get_pg_offsets(group);
  uint32_t index = 0;
  const auto copy_sets_before = [&](uint32_t end_offset) {
    for (; index < offsets.size() && offsets[index] < end_offset; ++index) {
      const auto daemons = get_stored_daemons(*group, index);
      result.daemons.insert(result.daemons.end(), daemons.begin(), daemons.end());
      finish_set(offsets[index]);
    }
  };
  bool has_changed = false;
  for (const ActingSet& change : changes) {
    if (change.sequence != get_sequence(group, change.pg)) continue;
    has_changed = true;
    const uint32_t offset = change.pg % kActingGroupSize;
    copy_sets_before(offset);
    if (index < offsets.size() && offsets[index] == offset) ++index;
    for (const auto& id : change.daemons) result.daemons.push_back(encode_daemon_id(id));
    finish_set(offset);
    advance_sequence(result, offset);
  }
  if (!has_changed) return std::nullopt;
  copy_sets_before(kActingGroupSize);
  return result;
}

}  // namespace clustermap::map
