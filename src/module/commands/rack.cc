#include "module/commands/rack.h"

#include "map/racks.h"
#include "module/commands/daemon_state.h"
#include "module/commands/table.h"
#include "module/dependent_records.h"
#include "module/pool_cleanup.h"

namespace clustermap::module {
namespace {

Status store_rack_site(Transaction& transaction, std::string_view name, std::string_view site) {
  const std::string key = map::make_rack_key(name);
  if (site.empty()) return transaction.find_record(key) ? transaction.delete_record(key) : Status();
  fb::RackT rack;
  rack.name = name;
  rack.site = site;
  return transaction.put_record(key, rack);
}

// The search ends early at the request's work limits.
template <typename Table>
bool has_record_in_rack(const Transaction& records, std::string_view prefix, std::string_view rack) {
  bool is_found = false;
  records.scan_records(prefix, {}, [&](std::string_view, std::string_view value) {
    // The search for the name costs a fraction of the record's verification.
    const auto* record = value.find(rack) == std::string_view::npos ? nullptr : map::decode_record<Table>(value);
    is_found = record != nullptr && map::to_view(record->rack()) == rack;
    return !is_found && records.check_work_limits();
  });
  return is_found;
}

bool has_rack(const Transaction& records, std::string_view rack) {
  return records.find_record(map::make_rack_key(rack)) || records.seek_key(make_rack_index_prefix(rack)) ||
         has_record_in_rack<fb::Relay>(records, map::kRelayPrefix, rack) ||
         has_record_in_rack<fb::Agent>(records, map::kAgentPrefix, rack);
}

Status move_rack(Transaction& transaction, const Command& command) {
  const std::string_view rack = command.fields.get_text("rack");
  const std::string_view site = command.fields.get_text("site");
  if (!has_rack(transaction, rack)) {
    RETURN_IF_ERROR(transaction.check_work_limits());
    return make_error(kNotFound, "rack", "rack ", rack, " has no daemon, relay or agent");
  }
  RETURN_IF_ERROR(check_record_version<fb::Rack>(transaction, command, map::make_rack_key(rack)));
  RETURN_IF_ERROR(check_spelling(command, "site"));
  RETURN_IF_ERROR(store_rack_site(transaction, rack, site));
  std::optional<fb::DaemonT> previous;
  const auto move_daemon = [&](std::string_view, const fb::Daemon& record) {
    fb::DaemonT daemon = map::unpack_record(record);
    if (!previous) previous = daemon;
    daemon.site = site;
    return store_daemon(transaction, daemon);
  };
  const Status status = visit_decoded<fb::Daemon>(transaction, make_rack_index_prefix(rack), move_daemon);
  if (!status && status.error().code == kLimitExceeded) {
    return make_error(kLimitExceeded, "rack", "rewriting the daemons of rack ", rack,
                      " exceeds the work of one request; split the batch, or split the rack with host.move");
  }
  RETURN_IF_ERROR(status);
  if (!previous || previous->site == site) return {};
  RETURN_IF_ERROR(delete_vacated_scopes(transaction, *previous));
  return clean_up_site_overrides(transaction);
}

constexpr Field kRackMoveFields[] = {{"rack", kName, "The rack name"},
                                     {"site", kNameOrEmpty, "The new site; empty for none"}};

constexpr CommandType kRackTypes[] = {
    {.name = "rack.move",
     .role = Role::kOperator,
     .summary = "Put a rack in a site",
     .details = "The rack needs a daemon, a relay or an agent, and keeps its site without them. `/v1/racks` gives its "
                "`version`. Deletes each override that then breaks its pool's rule",
     .fields = kRackMoveFields,
     .example = R"({"rack": "rack1", "site": "east"})",
     .apply_command = move_rack,
     .estimate_fuel = [](const RecordReader&, const JsonValue&,
                         FuelEstimate& estimate) { estimate.add_unknown_records(); },
     .may_empty_domain = [](const JsonValue&) { return true; },
     .get_traits = get_constant_traits<abi::CommandTraits{.may_vacate_scope = true}>},
};

}  // namespace

Status assign_rack_site(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  daemon.site = map::find_rack_site(transaction, daemon.rack);
  const std::string_view site = command.fields.get_text("site");
  if (site.empty() || site == daemon.site) return {};
  if (!daemon.site.empty() || transaction.seek_key(make_rack_index_prefix(daemon.rack))) {
    return make_error(kFailedPrecondition, "site", "rack ", daemon.rack,
                      daemon.site.empty() ? " is in no site" : " is in site ", daemon.site, ", not in ", site,
                      "; rack.move changes its site");
  }
  daemon.site = site;
  return store_rack_site(transaction, daemon.rack, site);
}

const CommandFamily kRackCommands{"Sites", kRackTypes};

}  // namespace clustermap::module
