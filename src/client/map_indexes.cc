#include "client/map_indexes.h"

#include <algorithm>
#include <set>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::client {
namespace {

using map::Topology;
using map::TopologyView;
using Topologies = std::map<std::string, Topology, std::less<>>;

struct PoolName {
  RelativeSpan<char> name;
  RelativeSpan<char> key;
};
// The first objects of the indexes of the pools and topology sections. That of `access` is a PrefixLengthIndex.
using PoolNames = RelativeSpan<PoolName>;                        // In order of name.
using TopologyViews = RelativeSpan<RelativeSpan<TopologyView>>;  // In order of device class; one view in each span.

std::string_view to_view(const RelativeSpan<char>& text) { return {text.data(), text.size()}; }

template <typename T>
const T* find_index(const RecordSet& records, Section section) {
  return static_cast<const T*>(records.find_index(section));
}

template <typename Range, typename T = std::ranges::range_value_t<Range>>
std::span<const T> append_objects(Segment& segment, const Range& objects) {
  T* first = segment.get_object<T>(segment.allocate_bytes(std::ranges::size(objects) * sizeof(T)));
  return {first, std::uninitialized_copy(std::ranges::begin(objects), std::ranges::end(objects), first)};
}

template <typename T>
const T* append_object(Segment& segment, const T& object) {
  return append_objects(segment, std::span(&object, 1)).data();
}

const TopologyView* find_topology(const TopologyViews* views, std::string_view device_class) {
  if (views == nullptr) return nullptr;
  const auto get_device_class = [](const auto& view) { return view.data()->get_device_class(); };
  const auto* view = std::ranges::lower_bound(*views, device_class, {}, get_device_class);
  return view != views->end() && get_device_class(*view) == device_class ? view->data() : nullptr;
}

// `stored` is the index of `previous`. The result shares the buckets and daemons that `topology` shares with it.
const TopologyView* append_topology(Segment& segment, const Topology& topology, const Topology* previous,
                                    const TopologyView* stored) {
  static const Topology kEmptyTopology;
  if (previous == nullptr || stored == nullptr) stored = previous = &kEmptyTopology;
  TopologyView::Buckets buckets = stored->get_buckets();
  bool has_changed = stored == &kEmptyTopology;
  for (size_t index = 0; index < buckets.size(); ++index) {
    const auto& bucket = topology.get_buckets()[index];
    const auto& previous_bucket = previous->get_buckets()[index];
    if (bucket.size() == previous_bucket.size() && (bucket.size() == 0 || bucket.data() == previous_bucket.data()))
      continue;
    std::vector<Topology::Host> hosts(bucket.begin(), bucket.end());
    for (Topology::Host& host : hosts) {
      const auto* match =
          std::ranges::lower_bound(previous_bucket, host.get_sort_key(), {}, &Topology::Host::get_sort_key);
      const bool is_shared = match != previous_bucket.end() && match->daemons.data() == host.daemons.data();
      host.daemons = is_shared ? buckets[index].data()[match - previous_bucket.data()].daemons
                               : RelativeSpan(append_objects(segment, host.daemons));
    }
    buckets[index] = append_objects(segment, hosts);
    has_changed = true;
  }
  if (!has_changed) return stored;
  return append_object(segment, topology.relocate_view(append_objects(segment, topology.get_device_class()), buckets));
}

void write_topologies(RecordSet& records, const Topologies& topologies, const Topologies* previous,
                      const TopologyViews* stored) {
  if (topologies.empty() && records.find_index(Section::kTopology) == nullptr) return;
  size_t max_byte_count = sizeof(TopologyViews);
  for (const auto& [device_class, topology] : topologies) {
    max_byte_count += 2 * sizeof(TopologyView) + device_class.size() +
                      topology.get_host_count() * sizeof(Topology::Host) +
                      topology.get_daemon_count() * sizeof(Topology::Daemon);
  }
  records.write_index(Section::kTopology, max_byte_count, [&](Segment& segment) {
    if (previous == nullptr || !segment.contains(stored)) stored = nullptr;
    std::vector<RelativeSpan<TopologyView>> views;
    for (const auto& [device_class, topology] : topologies) {
      const TopologyView* stored_view = find_topology(stored, device_class);
      const Topology* previous_topology = stored_view == nullptr ? nullptr : &previous->at(device_class);
      views.emplace_back(std::span(append_topology(segment, topology, previous_topology, stored_view), 1));
    }
    return append_object(segment, TopologyViews(append_objects(segment, views)));
  });
}

// Keeps the topologies that a pool still uses, and builds the missing ones. Returns `previous` if that changes nothing.
std::shared_ptr<const Topologies> select_topologies(const RecordSet& records,
                                                    std::shared_ptr<const Topologies> previous) {
  std::set<std::string_view> device_classes;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* pool = map::decode_record<fb::Pool>(value))
      device_classes.insert(map::to_view(pool->device_class()));
    return true;
  });
  if (std::ranges::equal(device_classes, *previous, {}, {}, &Topologies::value_type::first)) return previous;
  auto topologies = std::make_shared<Topologies>();
  for (const std::string_view device_class : device_classes) {
    const auto kept = previous->find(device_class);
    topologies->emplace(device_class, kept == previous->end() ? Topology(records, device_class) : kept->second);
  }
  return topologies;
}

void write_pool_names(RecordSet& records, const PoolNames* stored) {
  // The names are in the segment that write_index() may replace.
  const RecordSet retained_records = records;
  std::map<std::string_view, std::string_view> keys;
  size_t max_byte_count = sizeof(PoolNames);
  retained_records.scan_records(map::kPoolPrefix, {}, [&](std::string_view key, std::string_view value) {
    if (const auto* pool = map::decode_record<fb::Pool>(value)) keys[map::to_view(pool->name())] = key;
    max_byte_count += sizeof(PoolName) + key.size() + value.size() + 2 * Segment::kAlignment;
    return true;
  });
  if (keys.empty()) return;
  const bool is_unchanged =
      stored != nullptr && std::ranges::equal(keys, *stored, [](const auto& left, const PoolName& right) {
        return left.first == to_view(right.name) && left.second == to_view(right.key);
      });
  if (is_unchanged && records.try_restore_index(Section::kPools, stored)) return;
  records.write_index(Section::kPools, max_byte_count, [&](Segment& segment) {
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

bool changes_pool_indexes(const RecordSet& previous, const RecordSet& records, std::string_view key) {
  const auto* previous_pool = map::find_decoded<fb::Pool>(previous, key);
  const auto* pool = map::find_decoded<fb::Pool>(records, key);
  return previous_pool == nullptr || pool == nullptr ||
         map::to_view(previous_pool->name()) != map::to_view(pool->name()) ||
         map::to_view(previous_pool->device_class()) != map::to_view(pool->device_class());
}

// `lengths` is null if no count has changed.
bool changes_lengths(const map::PrefixLengthIndex* lengths, const map::PrefixLengthIndex& previous) {
  return lengths != nullptr && !lengths->has_same_lengths(previous);
}

// Returns the object that `shared` will point to. The first call copies it.
template <typename T>
T& make_mutable(std::shared_ptr<const T>& shared, std::shared_ptr<T>& copy) {
  if (!copy) shared = copy = std::make_shared<T>(*shared);
  return *copy;
}

}  // namespace

IndexSources build_indexes(EpochState& state) {
  RecordSet& records = state.records;
  IndexSources sources{select_topologies(records, std::make_shared<Topologies>()),
                       std::make_shared<map::PrefixLengthIndex>(records)};
  // Records that were taken from another map keep the indexes of the sections that have not changed since.
  if (records.find_index(Section::kPools) == nullptr) write_pool_names(records, nullptr);
  if (records.find_index(Section::kAccess) == nullptr) write_prefix_lengths(records, *sources.prefix_lengths, {});
  if ((state.sections & to_mask(Section::kTopology)) != 0)
    write_topologies(records, *sources.topologies, nullptr, nullptr);
  return sources;
}

IndexSources update_indexes(EpochState& state, const Delta& delta, const RecordSet& previous, IndexSources sources) {
  if (!sources.topologies) return build_indexes(state);
  RecordSet& records = state.records;
  const IndexSources previous_sources = sources;
  std::shared_ptr<Topologies> topologies;
  std::shared_ptr<map::PrefixLengthIndex> prefix_lengths;
  SectionMask changed_sections = 0;
  bool has_pool_change = false;
  for (const auto& [key, value] : delta.get_writes()) {
    changed_sections |= to_mask(get_section(key));
    has_pool_change |= key.starts_with(map::kPoolPrefix) && changes_pool_indexes(previous, records, key);
    if (key.starts_with(map::kBlocklistPrefix) && value.has_value() != previous.find_record(key).has_value()) {
      make_mutable(sources.prefix_lengths, prefix_lengths).count_record(key, value ? 1 : -1);
    } else if (key.starts_with(map::kDaemonPrefix)) {
      const auto* previous_daemon = map::find_decoded<fb::Daemon>(previous, key);
      // The delta's own copy of the value is not aligned.
      const auto* daemon = map::find_decoded<fb::Daemon>(records, key);
      for (auto& [device_class, topology] : make_mutable(sources.topologies, topologies)) {
        topology.update_daemon(previous_daemon, daemon);
      }
    }
  }
  if (has_pool_change) sources.topologies = select_topologies(records, sources.topologies);

  // Returns true if `section` still needs its index.
  const auto needs_index = [&](Section section, bool has_index_change) {
    if ((state.sections & to_mask(section)) == 0) return false;
    if ((changed_sections & to_mask(section)) == 0) records.copy_section(section, previous);
    return has_index_change || !records.try_restore_index(section, previous.find_index(section));
  };
  if (needs_index(Section::kTopology, sources.topologies != previous_sources.topologies)) {
    write_topologies(records, *sources.topologies, previous_sources.topologies.get(),
                     find_index<TopologyViews>(previous, Section::kTopology));
  }
  if (needs_index(Section::kPools, has_pool_change)) {
    write_pool_names(records, find_index<PoolNames>(previous, Section::kPools));
  }
  const bool has_length_change = changes_lengths(prefix_lengths.get(), *previous_sources.prefix_lengths);
  if (needs_index(Section::kAccess, has_length_change))
    write_prefix_lengths(records, *sources.prefix_lengths, previous);
  return sources;
}

std::optional<std::string_view> find_pool_key(const RecordSet& records, std::string_view pool_name) {
  const auto* names = find_index<PoolNames>(records, Section::kPools);
  if (names == nullptr) return std::nullopt;
  const auto* entry =
      std::ranges::lower_bound(*names, pool_name, {}, [](const PoolName& other) { return to_view(other.name); });
  return entry != names->end() && to_view(entry->name) == pool_name ? std::optional(to_view(entry->key)) : std::nullopt;
}

const TopologyView& get_topology(const RecordSet& records, std::string_view device_class) {
  return *find_topology(find_index<TopologyViews>(records, Section::kTopology), device_class);
}

const map::PrefixLengthIndex& get_prefix_lengths(const RecordSet& records) {
  static constexpr map::PrefixLengthIndex kEmptyIndex;
  const auto* index = find_index<map::PrefixLengthIndex>(records, Section::kAccess);
  return index == nullptr ? kEmptyIndex : *index;
}

}  // namespace clustermap::client
