#include "client/index/map_indexes.h"

#include <algorithm>
#include <map>

#include "client/index/index_segment.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/quarantine.h"

namespace clustermap::client {
namespace {

struct PoolName {
  RelativeSpan<char> name;
  RelativeSpan<char> key;
};
// The first object of the index of the pools section, in order of name. That of `access` is a PrefixLengthIndex.
using PoolNames = RelativeSpan<PoolName>;

std::string_view to_view(const RelativeSpan<char>& text) { return {text.data(), text.size()}; }

template <typename T>
const T* find_index(const RecordSet& records, Section section) {
  return static_cast<const T*>(records.find_index(section));
}

// Attributes a failure in `process` to the record, also if it reads only the key.
void process_record(std::string_view key, std::string_view value, const auto& process) {
  if (is_quarantined(value)) {
    throw std::runtime_error(describe_input({QuarantineScope::kSubscriber, std::string(key), 1}));
  }
  if (decode_hook != nullptr) decode_hook("indexed", value);
  if (inject_native_bug != nullptr) inject_native_bug("index", key, value);
  process();
  finish_decoding();
}

// The records that are not skipped.
class IndexedRecords final : public RecordReader {
 public:
  IndexedRecords(const RecordReader& records, const RecordFilter& is_skipped)
      : records_(records), filter_(is_skipped) {}

  bool is_skipped(std::string_view key, std::string_view value) const { return filter_ && filter_(key, value); }

  std::optional<std::string_view> find_record(std::string_view key) const override {
    const auto value = records_.find_record(key);
    return value && is_skipped(key, *value) ? std::nullopt : value;
  }

  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override {
    records_.scan_records(prefix, first_key, [&](std::string_view key, std::string_view value) {
      bool continues_scan = true;
      if (!is_skipped(key, value)) process_record(key, value, [&] { continues_scan = visitor(key, value); });
      return continues_scan;
    });
  }

 private:
  const RecordReader& records_;
  const RecordFilter& filter_;
};

// Selects the topologies that the pools use.
void select_topologies(const RecordReader& records, TopologyIndexEditor& editor) {
  TopologyIndexEditor::DeviceClasses device_classes;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* pool = map::decode_record<fb::Pool>(value))
      device_classes[map::to_view(pool->device_class())] |= pool->placement_version() > 1;
    return true;
  });
  editor.set_device_classes(device_classes, records);
}

void write_pool_names(RecordSet& output, const RecordReader& records, const PoolNames* stored) {
  std::map<std::string_view, std::string_view> keys;
  size_t max_byte_count = sizeof(PoolNames);
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view key, std::string_view value) {
    if (const auto* pool = map::decode_record<fb::Pool>(value)) keys[map::to_view(pool->name())] = key;
    max_byte_count += sizeof(PoolName) + key.size() + value.size() + 2 * Segment::kAlignment;
    return true;
  });
  if (keys.empty()) return;
  const bool is_unchanged =
      stored != nullptr && std::ranges::equal(keys, *stored, [](const auto& left, const PoolName& right) {
        return left.first == to_view(right.name) && left.second == to_view(right.key);
      });
  if (is_unchanged && output.try_restore_index(Section::kPools, stored)) return;
  output.write_index(Section::kPools, max_byte_count, [&](Segment& segment) {
    std::vector<PoolName> names;
    names.reserve(keys.size());
    for (const auto& [name, key] : keys) names.push_back({append_objects(segment, name), append_objects(segment, key)});
    return append_object(segment, PoolNames(append_objects(segment, names)));
  });
}

// Only the lengths in use are kept current in the index, so most changes of the blocklist append nothing.
void write_prefix_lengths(RecordSet& records, const map::PrefixLengthIndex& lengths, const RecordSet& previous) {
  const auto* stored = find_index<map::PrefixLengthIndex>(previous, Section::kAccess);
  const bool is_unchanged = lengths.has_same_lengths(get_prefix_lengths(previous));
  if (is_unchanged && (stored == nullptr || records.try_restore_index(Section::kAccess, stored))) return;
  records.write_index(Section::kAccess, sizeof lengths,
                      [&](Segment& segment) { return append_object(segment, lengths); });
}

bool changes_pool_indexes(const RecordReader& previous, const RecordReader& records, std::string_view key) {
  const auto* previous_pool = map::find_decoded<fb::Pool>(previous, key);
  const auto* pool = map::find_decoded<fb::Pool>(records, key);
  return previous_pool == nullptr || pool == nullptr ||
         previous_pool->placement_version() != pool->placement_version() ||
         map::to_view(previous_pool->name()) != map::to_view(pool->name()) ||
         map::to_view(previous_pool->device_class()) != map::to_view(pool->device_class());
}

// What one delta changes in the indexes.
struct IndexChanges {
  TopologyIndexEditor topologies;
  SectionMask sections = 0;
  bool has_pool_change = false;
  std::shared_ptr<map::PrefixLengthIndex> prefix_lengths{};  // Null if no count has changed.
};

// The delta's own copy of a value is not aligned, so this reads `records`.
void add_change(IndexChanges& changes, std::string_view key, const RecordReader& previous, const RecordReader& records,
                const IndexSources& sources) {
  if (key.starts_with(map::kDaemonPrefix)) {
    changes.topologies.update_daemon(map::find_decoded<fb::Daemon>(previous, key),
                                     map::find_decoded<fb::Daemon>(records, key));
  } else if (key.starts_with(map::kPoolPrefix)) {
    changes.has_pool_change |= changes_pool_indexes(previous, records, key);
  } else if (key.starts_with(map::kBlocklistPrefix) && key.starts_with(map::make_address_blocklist_key(""))) {
    const bool exists = records.find_record(key).has_value();
    if (exists == previous.find_record(key).has_value()) return;
    if (!changes.prefix_lengths) changes.prefix_lengths = std::make_shared<map::PrefixLengthIndex>(*sources);
    changes.prefix_lengths->count_record(key, exists ? 1 : -1);
  }
}

}  // namespace

bool is_indexed_key(std::string_view key) {
  return key.starts_with(map::kDaemonPrefix) || key.starts_with(map::kPoolPrefix) ||
         key.starts_with(map::kBlocklistPrefix);
}

IndexSources build_indexes(RecordSet& output, const IndexInput& input) {
  const IndexedRecords records(input.records, input.is_skipped);
  IndexSources sources = std::make_shared<map::PrefixLengthIndex>(records);
  // Records that were taken from another map keep the indexes of the sections that have not changed since.
  if (output.find_index(Section::kPools) == nullptr) write_pool_names(output, records, nullptr);
  if (output.find_index(Section::kAccess) == nullptr) write_prefix_lengths(output, *sources, {});
  if ((input.sections & to_mask(Section::kTopology)) == 0) return sources;
  // A stored topology may have daemons that are now skipped.
  const RecordSet stored = input.is_skipped ? RecordSet() : output;
  TopologyIndexEditor topologies(stored);
  select_topologies(records, topologies);
  topologies.write_index(output);
  return sources;
}

IndexSources update_indexes(RecordSet& output, const IndexInput& input, const Delta& delta, const IndexBase& base) {
  const IndexedRecords records(input.records, input.is_skipped);
  const IndexedRecords previous(base.records, input.is_skipped);
  IndexChanges changes{TopologyIndexEditor(base.output)};
  for (const Delta::Write& write : delta.get_writes()) {
    changes.sections |= to_mask(get_section(write.key));
    if (!is_indexed_key(write.key)) continue;
    const auto add = [&] { add_change(changes, write.key, previous, records, base.sources); };
    write.value && !records.is_skipped(write.key, *write.value) ? process_record(write.key, *write.value, add) : add();
  }
  finish_decoding();

  // Returns true if `section` still needs its index.
  const auto needs_index = [&](Section section, bool has_index_change) {
    if ((input.sections & to_mask(section)) == 0) return false;
    if ((changes.sections & to_mask(section)) == 0) output.copy_section(section, base.output);
    const void* const stored = base.output.find_index(section);
    return has_index_change || (stored != nullptr && !output.try_restore_index(section, stored));
  };
  if (needs_index(Section::kTopology, changes.has_pool_change || changes.topologies.has_changes())) {
    if (changes.has_pool_change) select_topologies(records, changes.topologies);
    changes.topologies.write_index(output);
  }
  if (needs_index(Section::kPools, changes.has_pool_change)) {
    write_pool_names(output, records, find_index<PoolNames>(base.output, Section::kPools));
  }
  IndexSources sources = changes.prefix_lengths ? changes.prefix_lengths : base.sources;
  if (needs_index(Section::kAccess, sources != base.sources && !sources->has_same_lengths(*base.sources))) {
    write_prefix_lengths(output, *sources, base.output);
  }
  return sources;
}

std::optional<std::string_view> find_pool_key(const RecordSet& records, std::string_view pool_name) {
  const auto* names = find_index<PoolNames>(records, Section::kPools);
  if (names == nullptr) return std::nullopt;
  const auto* entry =
      std::ranges::lower_bound(*names, pool_name, {}, [](const PoolName& other) { return to_view(other.name); });
  return entry != names->end() && to_view(entry->name) == pool_name ? std::optional(to_view(entry->key)) : std::nullopt;
}

const map::PrefixLengthIndex& get_prefix_lengths(const RecordSet& records) {
  static constexpr map::PrefixLengthIndex kEmptyIndex;
  const auto* index = find_index<map::PrefixLengthIndex>(records, Section::kAccess);
  return index == nullptr ? kEmptyIndex : *index;
}

}  // namespace clustermap::client
