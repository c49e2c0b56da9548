#pragma once

#include <set>

#include "controller/pg_locator.h"
#include "controller/placement_table.h"
#include "controller/status_table.h"
#include "module_support/test_map.h"

namespace clustermap::module_support {

// Where the data of each PG of make_small_map() really is. A daemon keeps a copy until it goes down.
class StorageModel {
 public:
  using PgId = std::pair<PoolId, uint32_t>;

  // Copies every PG to the daemons that serve it.
  void recover_pgs(const RecordSet& records) {
    visit_pgs(records, [this](const fb::Pool& pool, const map::Placement& placement) {
      for (const auto& id : placement.get_acting()) {
        if (id) copies[{pool.id(), placement.pg}].insert(*id);
      }
    });
  }

  void drop_down_copies(const RecordSet& records) {
    for (auto& [pg, ids] : copies) {
      std::erase_if(ids, [&](DaemonId id) {
        const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
        return daemon == nullptr || !daemon->up();
      });
    }
  }

  // One status report of each primary.
  std::vector<pb::DaemonNoticeBatch::Entry> make_reports(const RecordSet& records, EpochNumber epoch) {
    std::map<DaemonId, pb::DaemonNoticeBatch::Entry> entries;
    visit_pgs(records, [&](const fb::Pool& pool, const map::Placement& placement) {
      if (!placement.primary) return;
      const std::set<DaemonId>& ids = copies[{pool.id(), placement.pg}];
      auto& status = *entries[*placement.primary].mutable_notice()->mutable_status_report()->add_pgs();
      status.set_pool_id(pool.id());
      status.set_pg(placement.pg);
      status.set_byte_count(1 + placement.pg);
      const bool is_clean = std::ranges::all_of(placement.up, [&](auto id) { return id && ids.contains(*id); });
      status.set_state(is_clean ? pb::DaemonNotice::PgStatus::CLEAN : pb::DaemonNotice::PgStatus::DEGRADED);
      status.mutable_complete_daemon_ids()->Assign(ids.begin(), ids.end());
    });
    std::vector<pb::DaemonNoticeBatch::Entry> reports;
    for (auto& [id, entry] : entries) {
      const auto& daemon = *map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
      entry.set_daemon_id(id);
      entry.set_instance_id(daemon.instance_id()->str());
      entry.set_public_key(std::string(map::to_view(daemon.public_key())));
      entry.mutable_notice()->mutable_status_report()->set_epoch(epoch);
      reports.push_back(std::move(entry));
    }
    return reports;
  }

  static void visit_pgs(const RecordSet& records,
                        const std::function<void(const fb::Pool&, const map::Placement&)>& visitor) {
    controller::PgLocator locator(records);
    records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
      const fb::Pool& pool = *map::decode_record<fb::Pool>(value);
      for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) visitor(pool, *locator.locate_pg(pool, pg));
      return true;
    });
  }

  std::map<PgId, std::set<DaemonId>> copies;
};

// The argument of PlacementHistory::add_epoch().
inline std::vector<std::string_view> list_placement_changes(const RecordSet& previous, const RecordSet& current) {
  std::vector<std::string_view> keys = controller::list_changed_keys(previous, current, map::kDaemonPrefix);
  std::ranges::copy(controller::list_changed_keys(previous, current, "p/"), std::back_inserter(keys));
  return keys;
}

inline json make_daemon_command(const std::string& verb, DaemonId id, bool is_forced = false) {
  json command{{"type", "daemon." + verb}, {"id", id}, {"force", is_forced}};
  static uint64_t next_key_seed = 1000;
  if (verb == "replace") command["public_key"] = make_public_key(next_key_seed++);
  return command;
}

inline EpochNumber get_boot_epoch(const RecordSet& records, DaemonId id) {
  return map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id))->up_from_epoch();
}

// The controller's command after a daemon's first report.
inline json make_fullness_command(const RecordSet& records, DaemonId id) {
  return {{"type", "daemon.set_full"},
          {"id", id},
          {"up_from_epoch", uint64_t{get_boot_epoch(records, id)}},
          {"full", false}};
}

}  // namespace clustermap::module_support
