#include "protocol/generation_records.h"

#include <algorithm>
#include <utility>

#include "protocol/framing.h"

namespace clustermap {
namespace {

template <typename Message>
Message read_message(const RecordReader& records, std::string_view key) {
  Message message;
  return parse_message(records.find_record(key).value_or(""), message) ? message : Message();
}

bool contains_position(const pb::Ancestry::Source& source, const pb::MapPosition& position) {
  if (position.epoch() < source.epoch())
    return position.hash().empty() || position.hash().starts_with(find_hash_prefix(source, position.epoch()));
  const uint64_t index = position.epoch() - source.epoch();
  const bool is_listed = index < static_cast<uint64_t>(source.hashes_size());
  if (index == 0 && (!is_listed || position.hash().empty())) return true;
  // Another entry may have been chosen in place of one that the restore applied, so only the hash proves descent.
  return is_listed && source.hashes(static_cast<int>(index)) == position.hash();
}

// Keeps the record small, however many restores it lists. The newest sources have priority.
void trim_earlier_hashes(pb::Ancestry& ancestry) {
  size_t remaining_bytes = 2 * kMaxEarlierHashCount * kHashPrefixBytes;
  for (int index = ancestry.sources_size() - 1; index >= 0; --index) {
    std::string& hashes = *ancestry.mutable_sources(index)->mutable_earlier_hashes();
    hashes.resize(std::min(hashes.size(), remaining_bytes));
    remaining_bytes -= hashes.size();
  }
}

}  // namespace

void add_generation_writes(Writes& writes, const Generation& generation) {
  for (const std::string_view key : kGenerationKeys) add_write(writes, key, encode_generation(generation));
}

void add_restoring_writes(Writes& writes, const Generation& generation, const RecordReader& source_records,
                          const pb::Ancestry::Source& source, pb::RestoreState state) {
  if (is_restoring(source_records)) {
    const pb::RestoreState earlier = read_restore_state(source_records);
    state.set_source_epoch(earlier.source_epoch());
    state.set_source_time_ms(earlier.source_time_ms());
    state.set_has_discarded_changes(state.has_discarded_changes() || earlier.has_discarded_changes());
    *state.mutable_up_daemon_ids() = earlier.up_daemon_ids();
  }
  pb::Ancestry ancestry = read_ancestry(source_records);
  *ancestry.add_sources() = source;
  trim_earlier_hashes(ancestry);
  add_generation_writes(writes, generation);
  add_write(writes, kAncestryKey, ancestry.SerializeAsString());
  add_write(writes, kRestoringKey, "1");
  add_write(writes, kRestoreStateKey, state.SerializeAsString());
}

pb::Ancestry read_ancestry(const RecordReader& records) { return read_message<pb::Ancestry>(records, kAncestryKey); }

pb::RestoreState read_restore_state(const RecordReader& records) {
  return read_message<pb::RestoreState>(records, kRestoreStateKey);
}

std::string_view find_hash_prefix(const pb::Ancestry::Source& source, uint64_t epoch) {
  if (epoch >= source.epoch()) {
    const uint64_t index = epoch - source.epoch();
    if (std::cmp_greater_equal(index, source.hashes_size())) return {};
    return std::string_view(source.hashes(static_cast<int>(index))).substr(0, kHashPrefixBytes);
  }
  const uint64_t index = source.epoch() - epoch - 1;
  if (index >= source.earlier_hashes().size() / kHashPrefixBytes) return {};
  return std::string_view(source.earlier_hashes()).substr(index * kHashPrefixBytes, kHashPrefixBytes);
}

const pb::Ancestry::Source* find_source(const pb::Ancestry& ancestry, const pb::MapPosition& position) {
  const auto& sources = ancestry.sources();
  auto source = position.generation().empty()
                    ? sources.begin()
                    : std::ranges::find(sources, position.generation(), &pb::Ancestry::Source::generation);
  // A high-water mark may be of a later generation than the cached map.
  if (position.generation().empty() || position.hash().empty() || position.sections() == 0) {
    while (source != sources.end() && position.epoch() >= source->next_epoch()) ++source;
  }
  return source == sources.end() ? nullptr : &*source;
}

bool descends_from(const pb::Ancestry& ancestry, const pb::MapPosition& position) {
  const pb::Ancestry::Source* source = find_source(ancestry, position);
  return source != nullptr && contains_position(*source, position);
}

}  // namespace clustermap
