#include "controller/deferred_mark_ins.h"

#include <fmt/format.h>

#include "controller/status_table.h"
#include "map/capacity_state.h"
#include "map/flags.h"
#include "map/record_codec.h"

namespace clustermap::controller {

bool awaits_mark_in(const RecordReader& records, const fb::Daemon& daemon) {
  return daemon.up() && daemon.mark_in_on_boot() &&
         records.find_record(map::make_deferred_mark_in_key(daemon.id())) == fmt::to_string(daemon.up_from_epoch()) &&
         !map::is_flag_set(records, "noin", map::to_view(daemon.host()), map::to_view(daemon.rack()));
}

std::vector<PlannedCommand> DeferredMarkIns::list_commands(const RecordReader& records, const UsageModel* model,
                                                           ServiceTime now) {
  std::vector<PlannedCommand> commands;
  auto previous_times = std::exchange(boot_times_, {});
  records.scan_records(map::kDeferredMarkInPrefix, {}, [&](std::string_view key, std::string_view boot_epoch) {
    const DaemonId id = map::parse_key_number(key);
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
    if (daemon == nullptr || !awaits_mark_in(records, *daemon)) return true;
    const ServiceTime boot_time = boot_times_[id] = previous_times.try_emplace(id, now).first->second;
    if ((model != nullptr && model->daemons.contains(id)) || now - boot_time >= StatusTable::kReportArrivalTime) {
      commands.push_back({fmt::format(R"({{"type":"daemon.auto_in","id":{},"up_from_epoch":{}}})", id, boot_epoch),
                          fmt::to_string(id), map::make_daemon_key(id)});
    }
    return true;
  });
  return commands;
}

}  // namespace clustermap::controller
