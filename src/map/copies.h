#pragma once

#include <algorithm>
#include <vector>

#include "map/keys.h"
#include "map/record_codec.h"

// What the module and the controller must agree on when they judge which copies a daemon may hold.
namespace clustermap::map {

// The `instance_id` of a disk that had not booted in the source of a restore, and may have in the hidden epochs.
inline constexpr std::string_view kUnknownInstanceId = "unknown";

// A disk that has booted may have served through a temporary acting set, whatever its weight.
inline bool may_hold_data(const fb::Daemon& daemon) {
  return daemon.is_imported() || !to_view(daemon.instance_id()).empty();
}

// Whether it may hold data, and placement may have selected it.
inline bool may_hold_placed_data(const fb::Daemon& daemon) {
  return may_hold_data(daemon) && (!daemon.is_empty() || daemon.fullness() != fb::Fullness::Unreported ||
                                   daemon.is_imported() || to_view(daemon.instance_id()) == kUnknownInstanceId);
}

// Whether its PGs may need data that it has from another system.
inline bool is_awaited_import(const fb::Daemon& daemon) {
  return daemon.is_imported() && daemon.lost_epoch() <= daemon.attached_epoch() && daemon.disk_lost_epoch() == 0;
}

// Whether its PGs miss it. They do not miss a new daemon before its first boot.
inline bool has_failed(const fb::Daemon& daemon) {
  return !daemon.up() && (daemon.up_from_epoch() != 0 || may_hold_data(daemon));
}

inline constexpr size_t kMaxFormerClassCount = 16;
// Stands for the classes that a full `former_classes` may have dropped. It is not a valid name.
inline constexpr std::string_view kAnyClass = "*";

// Returns the device class of a daemon or a pool, and its former ones. A change of the class moves no data by itself.
std::vector<std::string_view> list_data_classes(const auto& record) {
  std::vector<std::string_view> names{to_view(record.device_class())};
  if (record.former_classes() == nullptr) return names;
  for (const flatbuffers::String* name : *record.former_classes()) names.push_back(to_view(name));
  if (record.former_classes()->size() >= kMaxFormerClassCount) names.push_back(kAnyClass);
  return names;
}

// Whether `pool` may have data on one of the daemons whose list_data_classes() together are `daemon_classes`.
bool may_use_classes(const fb::Pool& pool, const auto& daemon_classes) {
  const auto has_class = [&](std::string_view name) { return std::ranges::count(daemon_classes, name) > 0; };
  if (daemon_classes.empty()) return false;
  return has_class(kAnyClass) || std::ranges::any_of(list_data_classes(pool), [&](std::string_view name) {
           return name.empty() || name == kAnyClass || has_class(name);
         });
}

// Call it on an fb::DaemonT or an fb::PoolT after its `device_class` was set.
void record_former_class(auto& record, const std::string& previous_class) {
  if (previous_class == record.device_class) return;
  std::erase(record.former_classes, record.device_class);
  if (record.former_classes.size() == kMaxFormerClassCount) record.former_classes.erase(record.former_classes.begin());
  record.former_classes.push_back(previous_class);
}

// Returns the scope of the daemon's maintenance, such as "host:NAME", or an empty string. With `counts_noout`, any
// `noout` on its host, rack or site counts, which is how clustermapctl of release 0.2 records a maintenance.
inline std::string find_maintenance_scope(const RecordReader& records, const fb::Daemon& daemon,
                                          bool counts_noout = false) {
  for (const std::string& scope :
       {join_parts({"site:", to_view(daemon.site())}), join_parts({"rack:", to_view(daemon.rack())}),
        join_parts({"host:", to_view(daemon.host())})}) {
    const auto* flag = find_decoded<fb::Flag>(records, make_flag_key("noout", scope));
    if (flag != nullptr && (counts_noout || flag->is_maintenance())) return scope;
  }
  return {};
}

}  // namespace clustermap::map
