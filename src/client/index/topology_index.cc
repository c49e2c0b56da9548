#include "client/index/topology_index.h"

#include <algorithm>
#include <bit>

#include "client/index/index_segment.h"
#include "map/keys.h"
#include "map/placement_score.h"
#include "map/record_codec.h"

namespace clustermap::client {
namespace {

using map::TopologyView;
using Bucket = TopologyView::Bucket;
using Change = TopologyIndexEditor::Change;
using Daemon = TopologyView::Daemon;
using Host = TopologyView::Host;
// The views of one device class. The size of the span is 1 for a TopologyView alone, which is all that release 0.5
// writes or reads, and 2 for the start of a ViewPair.
using ClassEntry = RelativeSpan<TopologyView>;
struct ViewPair {
  TopologyView hosts;
  map::BlockTopologyView blocks;
};
// The first object of the index, in order of device class.
using ClassEntries = RelativeSpan<ClassEntry>;

// On average. A change copies its bucket, and a placement pays for the end of each; see journal/topology-buckets.md.
constexpr size_t kMaxHostsPerBucket = 256;
constexpr size_t kMaxBytesPerHost = sizeof(Host) + sizeof(uint64_t);  // See TopologyView::get_hashes().

const ClassEntries* find_views(const RecordSet& records) {
  return static_cast<const ClassEntries*>(records.find_index(Section::kTopology));
}

std::string_view get_device_class(const ClassEntry& entry) { return entry.data()->get_device_class(); }

// These three return nullptr if `records` have no such index.
const ClassEntry* find_entry(const RecordSet& records, std::string_view device_class) {
  const ClassEntries* entries = find_views(records);
  if (entries == nullptr) return nullptr;
  const auto* entry = std::ranges::lower_bound(*entries, device_class, {}, get_device_class);
  return entry != entries->end() && get_device_class(*entry) == device_class ? entry : nullptr;
}

const TopologyView* get_hosts(const ClassEntry* entry) { return entry == nullptr ? nullptr : entry->data(); }

const map::BlockTopologyView* get_blocks(const ClassEntry* entry) {
  return entry != nullptr && entry->size() == 2 ? &reinterpret_cast<const ViewPair*>(entry->data())->blocks : nullptr;
}

const map::BlockTopologyView& get_blocks_or_empty(const ClassEntry* entry) {
  static constexpr map::BlockTopologyView kEmptyView;
  const map::BlockTopologyView* blocks = get_blocks(entry);
  return blocks == nullptr ? kEmptyView : *blocks;
}

template <typename Element>
std::span<const Element> get_changes(const std::map<std::string_view, std::vector<Element>>& changes,
                                     std::string_view device_class) {
  const auto position = changes.find(device_class);
  return position == changes.end() ? std::span<const Element>() : position->second;
}

std::pair<uint64_t, uint64_t> get_host_key(const Change& change) {
  return {change.entry.host_hash, change.entry.rack_hash};
}

// `changes` are in order of host.
size_t count_hosts(std::span<const Change> changes) {
  size_t count = 0;
  for (size_t index = 0; index < changes.size(); ++index) {
    count += index == 0 || get_host_key(changes[index]) != get_host_key(changes[index - 1]);
  }
  return count;
}

// Removes the first elements of `changes` for which `predicate` holds, and returns them.
std::span<const Change> take_changes(std::span<const Change>& changes, const auto& predicate) {
  const size_t count = std::ranges::find_if_not(changes, predicate) - changes.begin();
  return std::exchange(changes, changes.subspan(count)).first(count);
}

// `changes` are in order of id, and have the insertion of a daemon after its removal. The result may have no daemons.
Host append_changed_host(Segment& segment, std::span<const Daemon> stored, std::span<const Change> changes) {
  Daemon* const first =
      allocate_objects<Daemon>(segment, stored.size() + std::ranges::count(changes, true, &Change::is_insertion));
  Daemon* end = first;
  auto next = stored.begin();
  for (const Change& change : changes) {
    while (next != stored.end() && next->id < change.entry.daemon.id) std::construct_at(end++, *next++);
    if (change.is_insertion) {
      std::construct_at(end++, change.entry.daemon);
    } else if (next != stored.end() && next->id == change.entry.daemon.id) {
      ++next;
    }
  }
  end = std::uninitialized_copy(next, stored.end(), end);
  Host host{.rack_hash = changes[0].entry.rack_hash, .daemons = std::span<const Daemon>(first, end)};
  uint64_t weight = 0;
  for (const Daemon& daemon : host.daemons) {
    weight += daemon.item.weight;
    host.in_count += daemon.is_in;
  }
  if (weight > 0) host.item = map::make_item(changes[0].entry.host_hash, weight);
  return host;
}

// Applies `changes`, which are in order of host, to `stored`, and counts them in `view`. With `copies_daemons`, the
// result refers to no earlier memory.
Bucket append_bucket(Segment& segment, TopologyView& view, std::span<const Host> stored,
                     std::span<const Change> changes, bool copies_daemons) {
  const bool has_hashes = view.get_split_bit_count() > 0;
  const size_t byte_count = (stored.size() + count_hosts(changes)) * (has_hashes ? kMaxBytesPerHost : sizeof(Host));
  Host* const first = segment.get_object<Host>(segment.allocate_bytes(byte_count));
  Host* end = first;
  auto next = stored.begin();
  const auto copy_hosts_before = [&](auto position) {
    for (; next != position; ++next) {
      Host& host = *std::construct_at(end++, *next);
      if (copies_daemons) host.daemons = append_objects(segment, host.daemons);
    }
  };
  while (!changes.empty()) {
    const auto key = get_host_key(changes[0]);
    copy_hosts_before(std::ranges::lower_bound(next, stored.end(), key, {}, &Host::get_sort_key));
    std::span<const Daemon> daemons;
    if (next != stored.end() && next->get_sort_key() == key) {
      view.count_host(*next, -1);
      daemons = (next++)->daemons;
    }
    const auto is_of_host = [&](const Change& change) { return get_host_key(change) == key; };
    const Host host = append_changed_host(segment, daemons, take_changes(changes, is_of_host));
    if (host.daemons.size() > 0) view.count_host(*std::construct_at(end++, host), 1);
  }
  copy_hosts_before(stored.end());
  if (has_hashes) {
    std::transform(first, end, reinterpret_cast<uint64_t*>(end), [](const Host& host) { return host.item.hash; });
  }
  return std::span<const Host>(first, end);
}

void append_group(Segment& segment, TopologyView& view, size_t index, std::span<const Bucket> buckets) {
  view.set_group(index, buckets.size() == 1 ? buckets : append_objects(segment, buckets));
}

std::span<const Change> take_bucket_changes(std::span<const Change>& changes, const TopologyView& view, size_t index) {
  return take_changes(changes,
                      [&](const Change& change) { return view.get_bucket_index(change.entry.host_hash) == index; });
}

// Replaces the buckets that `changes` affect, and their groups. The others must be in `segment`.
void update_buckets(Segment& segment, TopologyView& view, std::span<const Change> changes) {
  std::vector<Bucket> buckets;
  const auto get_next_index = [&] { return view.get_bucket_index(changes[0].entry.host_hash); };
  while (!changes.empty()) {
    const size_t group_index = get_next_index() >> view.get_split_bit_count();
    const std::span<const Bucket> stored = view.get_group(group_index);
    buckets.assign(stored.begin(), stored.end());
    while (!changes.empty() && get_next_index() >> view.get_split_bit_count() == group_index) {
      const size_t index = get_next_index();
      Bucket& bucket = buckets[index & (buckets.size() - 1)];
      bucket =
          append_bucket(segment, view, bucket, take_bucket_changes(changes, view, index), /*copies_daemons=*/false);
    }
    append_group(segment, view, group_index, buckets);
  }
}

// Copies all that `view` refers to, with `changes`.
void rebuild_buckets(Segment& segment, TopologyView& view, std::span<const Change> changes, unsigned split_bit_count) {
  std::vector<Host> hosts;
  hosts.reserve(view.get_host_count());
  view.visit_hosts([&](const Host& host) { hosts.push_back(host); });
  view.set_split_bit_count(split_bit_count);
  std::vector<Bucket> buckets(size_t{1} << split_bit_count);
  auto next = hosts.begin();
  for (size_t group_index = 0, index = 0; group_index < TopologyView::kGroupCount; ++group_index) {
    for (Bucket& bucket : buckets) {
      const auto first = next;
      while (next != hosts.end() && view.get_bucket_index(next->item.hash) == index) ++next;
      bucket = append_bucket(segment, view, {first, next}, take_bucket_changes(changes, view, index++),
                             /*copies_daemons=*/true);
    }
    append_group(segment, view, group_index, buckets);
  }
}

// A large topology has so many buckets that their size, and the cost of a change, is bounded.
unsigned choose_split_bit_count(size_t host_count) {
  return std::bit_width(host_count / (TopologyView::kGroupCount * kMaxHostsPerBucket));
}

TopologyView append_hosts(Segment& segment, std::string_view device_class, const TopologyView* stored,
                          std::span<const Change> changes) {
  TopologyView view = stored != nullptr ? *stored : TopologyView();
  const unsigned split_bit_count = choose_split_bit_count(view.get_host_count() + count_hosts(changes));
  // Buckets that have become small stay until the next compaction, so no sequence of changes rebuilds them often.
  if (stored != nullptr && segment.contains(stored) && view.get_split_bit_count() >= split_bit_count) {
    update_buckets(segment, view, changes);
  } else {
    view.set_device_class(append_objects(segment, device_class));
    rebuild_buckets(segment, view, changes, split_bit_count);
  }
  return view;
}

ClassEntry append_entry(Segment& segment, std::string_view device_class, bool has_blocks, const ClassEntry* stored,
                        std::span<const Change> changes, std::span<const BlockChange> block_changes) {
  if (stored != nullptr && segment.contains(stored->data()) && changes.empty() && block_changes.empty() &&
      has_blocks == (get_blocks(stored) != nullptr)) {
    return *stored;
  }
  const TopologyView hosts = append_hosts(segment, device_class, get_hosts(stored), changes);
  if (!has_blocks) return std::span(append_object(segment, hosts), 1);
  const ViewPair pair{hosts, append_blocks(segment, get_blocks_or_empty(stored), block_changes)};
  return std::span(&append_object(segment, pair)->hosts, 2);
}

// Calls `visit` with the device class of each topology that would contain `daemon`.
void visit_device_classes(const fb::Daemon& daemon, const auto& visit) {
  visit(std::string_view());
  if (const std::string_view device_class = map::to_view(daemon.device_class()); !device_class.empty()) {
    visit(device_class);
  }
}

// Calls `visit` with the device class, the result of `make_entry` and whether it is an insertion, for each change that
// the write of a daemon makes to a topology.
void visit_entry_changes(const fb::Daemon* previous, const fb::Daemon* current, const auto& make_entry,
                         const auto& visit) {
  const auto previous_entry = make_entry(previous);
  const auto entry = make_entry(current);
  if (previous_entry == entry &&
      (!entry || map::to_view(previous->device_class()) == map::to_view(current->device_class()))) {
    return;
  }
  if (previous_entry)
    visit_device_classes(*previous, [&](auto device_class) { visit(device_class, *previous_entry, false); });
  if (entry) visit_device_classes(*current, [&](auto device_class) { visit(device_class, *entry, true); });
}

}  // namespace

map::TopologyViews get_topology(const RecordSet& records, std::string_view device_class) {
  const ClassEntry* entry = find_entry(records, device_class);
  return {*entry->data(), get_blocks_or_empty(entry)};
}

void TopologyIndexEditor::update_daemon(const fb::Daemon* previous, const fb::Daemon* current) {
  update_hosts(previous, current);
  update_blocks(previous, current);
}

void TopologyIndexEditor::update_hosts(const fb::Daemon* previous, const fb::Daemon* current) {
  visit_entry_changes(previous, current, TopologyView::make_entry,
                      [this](auto device_class, const auto& entry, bool is_insertion) {
                        if (find_entry(base_, device_class) != nullptr)
                          changes_[device_class].push_back({entry, is_insertion});
                      });
}

void TopologyIndexEditor::update_blocks(const fb::Daemon* previous, const fb::Daemon* current) {
  visit_entry_changes(previous, current, map::BlockTopologyView::make_daemon,
                      [this](auto device_class, const auto& daemon, bool is_insertion) {
                        if (get_blocks(find_entry(base_, device_class)) != nullptr)
                          block_changes_[device_class].push_back({daemon, is_insertion});
                      });
}

void TopologyIndexEditor::set_device_classes(const DeviceClasses& device_classes, const RecordReader& records) {
  device_classes_.emplace(device_classes.begin(), device_classes.end());
  decltype(changes_) insertions;
  decltype(block_changes_) block_insertions;
  for (const auto& [device_class, has_blocks] : device_classes) {
    const ClassEntry* entry = find_entry(base_, device_class);
    if (entry == nullptr) insertions[device_class];
    if (has_blocks && get_blocks(entry) == nullptr) block_insertions[device_class];
  }
  if (insertions.empty() && block_insertions.empty()) return;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr) return true;
    visit_device_classes(*daemon, [&](std::string_view device_class) {
      const auto add_insertion = [&](auto& lists, const auto& make_entry) {
        const auto position = lists.find(device_class);
        if (position == lists.end()) return;
        if (const auto entry = make_entry(daemon)) position->second.push_back({*entry, true});
      };
      add_insertion(insertions, TopologyView::make_entry);
      add_insertion(block_insertions, map::BlockTopologyView::make_daemon);
    });
    return true;
  });
  changes_.merge(insertions);
  block_changes_.merge(block_insertions);
}

TopologyIndexEditor::ClassList TopologyIndexEditor::list_base_classes() const {
  ClassList device_classes;
  if (const ClassEntries* entries = find_views(base_)) {
    for (const ClassEntry& entry : *entries)
      device_classes.emplace_back(get_device_class(entry), get_blocks(&entry) != nullptr);
  }
  return device_classes;
}

// The bound is that of a copy to another segment.
size_t TopologyIndexEditor::compute_max_byte_count(std::string_view device_class, bool has_blocks) const {
  const ClassEntry* entry = find_entry(base_, device_class);
  const std::span<const Change> changes = get_changes(changes_, device_class);
  size_t byte_count = count_hosts(changes) * kMaxBytesPerHost + changes.size() * sizeof(Daemon);
  size_t max_host_count = changes.size();
  if (const TopologyView* view = get_hosts(entry)) {
    max_host_count += view->get_host_count();
    byte_count += view->get_host_count() * kMaxBytesPerHost + view->get_daemon_count() * sizeof(Daemon) +
                  view->get_bucket_count() * sizeof(Bucket);
  }
  if (has_blocks)
    byte_count += compute_max_block_bytes(get_blocks_or_empty(entry), get_changes(block_changes_, device_class));
  const size_t max_bucket_count = TopologyView::kGroupCount << choose_split_bit_count(max_host_count);
  return byte_count + 2 * sizeof(TopologyView) + device_class.size() + max_bucket_count * sizeof(Bucket);
}

void TopologyIndexEditor::write_index(RecordSet& output) {
  const ClassList base_classes = list_base_classes();
  const ClassList& device_classes = device_classes_ ? *device_classes_ : base_classes;
  if (device_classes.empty() && output.find_index(Section::kTopology) == nullptr) return;
  if (!has_changes() && device_classes == base_classes &&
      output.try_restore_index(Section::kTopology, find_views(base_))) {
    return;
  }
  for (auto& [device_class, changes] : changes_) {
    std::ranges::sort(changes, {}, [](const Change& change) {
      return std::tuple(change.entry.host_hash, change.entry.rack_hash, change.entry.daemon.id, change.is_insertion);
    });
  }
  for (auto& [device_class, changes] : block_changes_) sort_block_changes(changes);
  size_t max_byte_count = sizeof(ClassEntries);
  for (const auto& [device_class, has_blocks] : device_classes)
    max_byte_count += compute_max_byte_count(device_class, has_blocks);
  output.write_index(Section::kTopology, max_byte_count, [&](Segment& segment) {
    std::vector<ClassEntry> entries;
    entries.reserve(device_classes.size());
    for (const auto& [device_class, has_blocks] : device_classes) {
      entries.push_back(append_entry(segment, device_class, has_blocks, find_entry(base_, device_class),
                                     get_changes(changes_, device_class), get_changes(block_changes_, device_class)));
    }
    return append_object(segment, ClassEntries(append_objects(segment, entries)));
  });
}

}  // namespace clustermap::client
