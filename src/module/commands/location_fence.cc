#include "module/commands/location_fence.h"

#include <algorithm>

#include "map/access.h"
#include "map/racks.h"
#include "module/commands/removal_marks.h"
#include "module/commands/table.h"
#include "module/fenced_locations.h"

namespace clustermap::module {
namespace {

bool contains_id(const std::vector<std::string>& ids, const std::string& id) { return std::ranges::count(ids, id) > 0; }

// As map::find_host_site(), without a scan.
std::string_view find_indexed_host_site(const RecordReader& records, std::string_view host) {
  if (const fb::Daemon* daemon = find_host_daemon(records, host)) return map::to_view(daemon->site());
  const auto* agent = map::find_decoded<fb::Agent>(records, map::make_agent_key(host));
  return agent == nullptr ? std::string_view() : map::find_rack_site(records, map::to_view(agent->rack()));
}

// The commands of a batch share one version, so its fence would also deny an instance that it assigns afterwards.
Status check_not_just_fenced(const Transaction& transaction, std::string_view kind, std::string_view name) {
  const auto* fence = map::find_decoded<fb::LocationFence>(
      transaction, map::make_location_fence_key(concatenate_text(kind, ":", name)));
  if (fence == nullptr || fence->max_assignment_version() < transaction.get_header().command_index) return {};
  return make_error(kFailedPrecondition, "host", "this batch fences ", kind, " ", name,
                    "; assign new instances there in a later request");
}

bool has_location(const fb::ClientT& client, const std::string& id) {
  return std::ranges::count(client.locations, id, &fb::InstanceLocationT::instance_id) > 0;
}

bool admits_unlocated_instance(const fb::ClientT& client) {
  return !client.is_assigned ||
         !std::ranges::all_of(client.instance_ids, [&](const std::string& id) { return has_location(client, id); });
}

// Returns the instances that get the command's `host`.
Result<std::vector<std::string>> select_hosted_instances(const Transaction& transaction, const fb::ClientT& client,
                                                         const PreviousAssignment& previous, std::string_view host) {
  const auto is_new = [&](const std::string& id) { return !contains_id(previous.instance_ids, id); };
  // During a live migration, the source may have no host, and is not on that of the target.
  const bool has_new_instance = std::ranges::any_of(client.instance_ids, is_new);
  std::vector<std::string> ids;
  for (const std::string& id : client.instance_ids) {
    if (!has_location(client, id) && (is_new(id) || !has_new_instance)) ids.push_back(id);
  }
  const bool may_be_running = (!previous.is_assigned || !has_new_instance) &&
                              client.unlocated_since_version != transaction.get_header().command_index;
  const auto is_assigned_to_host = [&](const auto& location) {
    return location->host == host && contains_id(client.instance_ids, location->instance_id);
  };
  // A repetition of the command that added the target must not give its host to the source.
  if (!has_new_instance && std::ranges::any_of(client.locations, is_assigned_to_host)) ids.clear();
  if (ids.size() <= 1 || !may_be_running) return ids;
  return make_error(kFailedPrecondition, "host", "instances ", ids[0], " and ", ids[1],
                    " may already run on different hosts; assign the running one alone with its own host, and then add "
                    "the other");
}

Status add_locations(const Transaction& transaction, fb::ClientT& client, const PreviousAssignment& previous,
                     std::string_view host) {
  const std::string_view site = find_indexed_host_site(transaction, host);
  for (const auto& location : client.locations) {
    // Its host had no site then. This can only add a fence.
    if (location->host == host && location->site.empty() && contains_id(client.instance_ids, location->instance_id))
      location->site = site;
  }
  const auto ids = select_hosted_instances(transaction, client, previous, host);
  RETURN_IF_ERROR(ids);
  for (const std::string& id : *ids) {
    RETURN_IF_ERROR(check_not_just_fenced(transaction, "host", host));
    RETURN_IF_ERROR(check_not_just_fenced(transaction, "site", site));
    fb::InstanceLocationT& location = *client.locations.emplace_back(std::make_unique<fb::InstanceLocationT>());
    location.instance_id = id;
    location.host = host;
    location.site = site;
    location.version = transaction.get_header().command_index;
    const bool was_admitted = !previous.is_assigned || contains_id(previous.instance_ids, id);
    if (was_admitted && client.unlocated_since_version != location.version)
      location.min_start_version = std::max<uint64_t>(client.unlocated_since_version, 1);
  }
  return {};
}

std::string get_fence_scope(const Command& command) {
  const std::string_view kind = command.fields.has_member("host") ? "host" : "site";
  return concatenate_text(kind, ":", command.fields.get_text(kind));
}

Status add_location_fence(Transaction& transaction, const Command& command) {
  fb::LocationFenceT fence;
  fence.scope = get_fence_scope(command);
  fence.max_assignment_version = transaction.get_header().command_index;
  const std::string key = map::make_location_fence_key(fence.scope);
  RETURN_IF_ERROR(check_record_version<fb::LocationFence>(transaction, command, key));
  return transaction.put_record(key, fence);
}

Status remove_location_fence(Transaction& transaction, const Command& command) {
  const std::string scope = get_fence_scope(command);
  RETURN_IF_ERROR(delete_existing_record<fb::LocationFence>(transaction, command, map::make_location_fence_key(scope),
                                                            command.fields.has_member("host") ? "host" : "site",
                                                            "a fence of ", scope));
  delete_obsolete_archives(transaction);
  return {};
}

void estimate_unfence_fuel(const RecordReader&, const JsonValue&, FuelEstimate& estimate) {
  estimate.add_batch_records();
  if (HostRecords::seek_key(kArchivedLocationPrefix)) estimate.add_unknown_records();
}

constexpr Field kFencedHostFields[] = {{"host", kName, "The host name"}};
constexpr Field kFencedSiteFields[] = {{"site", kName, "The site name"}};

constexpr CommandType kLocationFenceTypes[] = {
    {.name = "host.fence",
     .role = Role::kOrchestrator,
     .summary = "Fence every instance that is assigned to a host",
     .details = "Instances that are assigned there later are not affected, until the command is repeated",
     .fields = kFencedHostFields,
     .example = R"({"host": "host7"})",
     .apply_command = add_location_fence,
     .is_priority = true},
    {.name = "site.fence",
     .role = Role::kOrchestrator,
     .summary = "Fence every instance that is assigned to a site",
     .details = "An instance keeps the site that its host had at its assignment",
     .fields = kFencedSiteFields,
     .example = R"({"site": "east"})",
     .apply_command = add_location_fence,
     .is_priority = true},
    {.name = "host.unfence",
     .role = Role::kOperator,
     .summary = "Delete the fence of a host",
     .consequence = "admits the fenced instances that are still assigned there",
     .fields = kFencedHostFields,
     .example = R"({"host": "host7"})",
     .apply_command = remove_location_fence,
     .estimate_fuel = estimate_unfence_fuel},
    {.name = "site.unfence",
     .role = Role::kOperator,
     .summary = "Delete the fence of a site",
     .consequence = "admits the fenced instances that are still assigned there",
     .fields = kFencedSiteFields,
     .example = R"({"site": "east"})",
     .apply_command = remove_location_fence,
     .estimate_fuel = estimate_unfence_fuel},
};

}  // namespace

PreviousAssignment::PreviousAssignment(const fb::ClientT& client)
    : is_assigned(client.is_assigned),
      admits_unlocated(admits_unlocated_instance(client)),
      instance_ids(client.instance_ids) {}

Status update_locations(Transaction& transaction, fb::ClientT& client, const PreviousAssignment& previous,
                        std::string_view host) {
  if (!try_keep_fenced_locations(transaction, client, previous.instance_ids) && !client.is_assigned) {
    return make_error(kFailedPrecondition, "name", "fences of hosts or sites deny more than ", kMaxDroppedLocationCount,
                      " instances of client ", client.name, ", and only its assignment enforces that for all of them");
  }
  if (!host.empty()) RETURN_IF_ERROR(add_locations(transaction, client, previous, host));
  if (!previous.admits_unlocated) client.unlocated_since_version = transaction.get_header().command_index;
  if (!admits_unlocated_instance(client)) client.unlocated_since_version = 0;
  return {};
}

void initialize_locations(Transaction& transaction, fb::ClientT& client) {
  client.is_assigned = !try_keep_fenced_locations(transaction, client, {});
  if (client.is_assigned) return;
  client.unlocated_since_version = transaction.get_header().command_index;
  const std::string key = map::make_client_key(client.name);
  if (read_removal_mark(transaction, key) != client.unlocated_since_version) return;
  // If this batch has revoked it, no epoch lacks the client.
  const auto change = std::ranges::find(transaction.get_changes(), key, &Transaction::Change::key);
  if (change == transaction.get_changes().end() || !change->previous_value) return;
  const auto* previous = map::decode_record<fb::Client>(*change->previous_value);
  if (previous != nullptr && admits_unlocated_instance(map::unpack_record(*previous)))
    client.unlocated_since_version = previous->unlocated_since_version();
}

const CommandFamily kLocationFenceCommands{"Fences of hosts and sites", kLocationFenceTypes};

}  // namespace clustermap::module
