#pragma once

#include <map>
#include <set>
#include <vector>

#include "map/placement_topology.h"
#include "records/record_set.h"

// The index of the topology section: one TopologyView for each device class that a pool uses.
namespace clustermap::client {

// Returns nullptr if `records` have no such index.
const map::TopologyView* find_topology(const RecordSet& records, std::string_view device_class);

// Derives one version of the index from another. The new version shares every bucket and every host's daemons that
// have not changed, and a change touches only the topologies of its own device class and of all daemons.
class TopologyIndexEditor {
 public:
  struct Change {
    map::TopologyView::Entry entry;
    bool is_insertion;
  };

  // `base` has the earlier index, or none. It and all other arguments must outlive this object.
  explicit TopologyIndexEditor(const RecordSet& base) : base_(base) {}

  // Null means that there is no record.
  void update_daemon(const fb::Daemon* previous, const fb::Daemon* current);
  bool has_changes() const { return !changes_.empty(); }
  // Call it after update_daemon(). Builds all topologies that the base lacks in one scan of `records`.
  void set_device_classes(const std::set<std::string_view>& device_classes, const RecordReader& records);
  void write_index(RecordSet& output);

 private:
  std::vector<std::string_view> list_base_classes() const;

  const RecordSet& base_;
  std::optional<std::vector<std::string_view>> device_classes_;  // In order. Absent while they are those of the base.
  std::map<std::string_view, std::vector<Change>> changes_;      // By device class.
};

}  // namespace clustermap::client
