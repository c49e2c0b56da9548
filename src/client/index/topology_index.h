#pragma once

#include <map>
#include <vector>

#include "client/index/block_index.h"
#include "map/placement_topology.h"
#include "records/record_set.h"

// The index of the topology section: one TopologyView for each device class that a pool uses, and also a
// BlockTopologyView if that pool has placement version 2.
namespace clustermap::client {

// Some pool must have `device_class`.
map::TopologyViews get_topology(const RecordSet& records, std::string_view device_class);

// Derives one version of the index from another. The new version shares every bucket and every host's daemons that
// have not changed, and a change touches only the topologies of its own device class and of all daemons.
class TopologyIndexEditor {
 public:
  struct Change {
    map::TopologyView::Entry entry;
    bool is_insertion;
  };
  // By device class, whether it needs a BlockTopologyView.
  using DeviceClasses = std::map<std::string_view, bool>;

  // `base` has the earlier index, or none. It and all other arguments must outlive this object.
  explicit TopologyIndexEditor(const RecordSet& base) : base_(base) {}

  // Null means that there is no record.
  void update_daemon(const fb::Daemon* previous, const fb::Daemon* current);
  bool has_changes() const { return !changes_.empty() || !block_changes_.empty(); }
  // Call it after update_daemon(). Builds all topologies that the base lacks in one scan of `records`.
  void set_device_classes(const DeviceClasses& device_classes, const RecordReader& records);
  void write_index(RecordSet& output);

 private:
  using ClassList = std::vector<std::pair<std::string_view, bool>>;  // The elements of a DeviceClasses.

  ClassList list_base_classes() const;
  void update_hosts(const fb::Daemon* previous, const fb::Daemon* current);
  void update_blocks(const fb::Daemon* previous, const fb::Daemon* current);
  size_t compute_max_byte_count(std::string_view device_class, bool has_blocks) const;

  const RecordSet& base_;
  std::optional<ClassList> device_classes_;                             // Absent while they are those of the base.
  std::map<std::string_view, std::vector<Change>> changes_;             // By device class.
  std::map<std::string_view, std::vector<BlockChange>> block_changes_;  // Likewise.
};

}  // namespace clustermap::client
