#include "client/topology_index.h"

#include <algorithm>

#include "client/index_segment.h"
#include "map/keys.h"
#include "map/placement_score.h"
#include "map/record_codec.h"

namespace clustermap::client {
namespace {

using map::TopologyView;
using Change = TopologyIndexEditor::Change;
using Daemon = TopologyView::Daemon;
using Host = TopologyView::Host;
// The first object of the index, in order of device class, with one view in each span.
using TopologyViews = RelativeSpan<RelativeSpan<TopologyView>>;

const TopologyViews* find_views(const RecordSet& records) {
  return static_cast<const TopologyViews*>(records.find_index(Section::kTopology));
}

std::string_view get_device_class(const RelativeSpan<TopologyView>& view) { return view.data()->get_device_class(); }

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

// Applies `changes`, which are in order of host, to one bucket of `view`. With `copies_daemons`, the result refers to
// no earlier memory.
void append_bucket(Segment& segment, TopologyView& view, size_t bucket_index, std::span<const Change> changes,
                   bool copies_daemons) {
  const std::span<const Host> stored = view.get_buckets()[bucket_index];
  Host* const first = allocate_objects<Host>(segment, stored.size() + count_hosts(changes));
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
  view.set_bucket(bucket_index, {first, end});
}

const TopologyView* append_topology(Segment& segment, std::string_view device_class, const TopologyView* stored,
                                    std::span<const Change> changes) {
  const bool is_shared = stored != nullptr && segment.contains(stored);
  if (is_shared && changes.empty()) return stored;
  TopologyView view = stored != nullptr ? *stored : TopologyView();
  if (!is_shared) view.set_device_class(append_objects(segment, device_class));
  for (size_t index = 0; index < view.get_buckets().size(); ++index) {
    const std::span<const Change> bucket_changes = take_changes(changes, [index](const Change& change) {
      return TopologyView::get_bucket_index(change.entry.host_hash) == index;
    });
    if (!is_shared || !bucket_changes.empty()) append_bucket(segment, view, index, bucket_changes, !is_shared);
  }
  return append_object(segment, view);
}

// Calls `visit` with the device class of each topology that would contain `daemon`.
void visit_device_classes(const fb::Daemon& daemon, const auto& visit) {
  visit(std::string_view());
  if (const std::string_view device_class = map::to_view(daemon.device_class()); !device_class.empty()) {
    visit(device_class);
  }
}

}  // namespace

const TopologyView* find_topology(const RecordSet& records, std::string_view device_class) {
  const TopologyViews* views = find_views(records);
  if (views == nullptr) return nullptr;
  const auto* view = std::ranges::lower_bound(*views, device_class, {}, get_device_class);
  return view != views->end() && get_device_class(*view) == device_class ? view->data() : nullptr;
}

void TopologyIndexEditor::update_daemon(const fb::Daemon* previous, const fb::Daemon* current) {
  const auto previous_entry = TopologyView::make_entry(previous);
  const auto entry = TopologyView::make_entry(current);
  if (previous_entry == entry &&
      (!entry || map::to_view(previous->device_class()) == map::to_view(current->device_class()))) {
    return;
  }
  const auto add_change = [this](const fb::Daemon& daemon, const Change& change) {
    visit_device_classes(daemon, [&](std::string_view device_class) {
      if (find_topology(base_, device_class) != nullptr) changes_[device_class].push_back(change);
    });
  };
  if (previous_entry) add_change(*previous, {*previous_entry, false});
  if (entry) add_change(*current, {*entry, true});
}

void TopologyIndexEditor::set_device_classes(const std::set<std::string_view>& device_classes,
                                             const RecordReader& records) {
  device_classes_.emplace(device_classes.begin(), device_classes.end());
  std::map<std::string_view, std::vector<Change>> insertions;
  for (const std::string_view device_class : device_classes) {
    if (find_topology(base_, device_class) == nullptr) insertions[device_class];
  }
  if (insertions.empty()) return;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr) return true;
    visit_device_classes(*daemon, [&](std::string_view device_class) {
      const auto position = insertions.find(device_class);
      if (position == insertions.end()) return;
      if (const auto entry = TopologyView::make_entry(daemon)) position->second.push_back({*entry, true});
    });
    return true;
  });
  changes_.merge(insertions);
}

std::vector<std::string_view> TopologyIndexEditor::list_base_classes() const {
  std::vector<std::string_view> device_classes;
  if (const TopologyViews* views = find_views(base_)) {
    std::ranges::transform(*views, std::back_inserter(device_classes), get_device_class);
  }
  return device_classes;
}

void TopologyIndexEditor::write_index(RecordSet& output) {
  const std::vector<std::string_view> base_classes = list_base_classes();
  const std::vector<std::string_view>& device_classes = device_classes_ ? *device_classes_ : base_classes;
  if (device_classes.empty() && output.find_index(Section::kTopology) == nullptr) return;
  if (changes_.empty() && device_classes == base_classes &&
      output.try_restore_index(Section::kTopology, find_views(base_))) {
    return;
  }
  // The bound is that of a copy to another segment.
  size_t max_byte_count = sizeof(TopologyViews);
  std::vector<const TopologyView*> stored_views;
  for (const std::string_view device_class : device_classes) {
    max_byte_count += 2 * sizeof(TopologyView) + device_class.size();
    if (const TopologyView* view = stored_views.emplace_back(find_topology(base_, device_class))) {
      max_byte_count += view->get_host_count() * sizeof(Host) + view->get_daemon_count() * sizeof(Daemon);
    }
  }
  for (auto& [device_class, changes] : changes_) {
    std::ranges::sort(changes, {}, [](const Change& change) {
      return std::tuple(change.entry.host_hash, change.entry.rack_hash, change.entry.daemon.id, change.is_insertion);
    });
    max_byte_count += count_hosts(changes) * sizeof(Host) + changes.size() * sizeof(Daemon);
  }
  output.write_index(Section::kTopology, max_byte_count, [&](Segment& segment) {
    std::vector<RelativeSpan<TopologyView>> views;
    views.reserve(device_classes.size());
    for (size_t index = 0; index < device_classes.size(); ++index) {
      const auto position = changes_.find(device_classes[index]);
      const auto changes = position == changes_.end() ? std::span<const Change>() : position->second;
      views.emplace_back(std::span(append_topology(segment, device_classes[index], stored_views[index], changes), 1));
    }
    return append_object(segment, TopologyViews(append_objects(segment, views)));
  });
}

}  // namespace clustermap::client
