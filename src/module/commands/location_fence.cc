#include "module/commands/location_fence.h"

#include <algorithm>

#include "map/access.h"
#include "map/racks.h"
#include "module/commands/table.h"

namespace clustermap::module {
namespace {

// Bounds the client's record. A client reaches it after that many evacuations, if their fences are never removed.
constexpr ptrdiff_t kMaxDroppedLocationCount = 16;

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

// A fence finds an instance only by its location, so the location outlives the assignment while a fence denies it.
void erase_obsolete_locations(const Transaction& transaction, fb::ClientT& client,
                              const std::vector<std::string>& previous_ids) {
  if (client.locations.empty()) return;
  const auto* stored = map::find_decoded<fb::Client>(transaction, map::make_client_key(client.name));
  const auto is_dropped = [&](const auto& location) {
    return !contains_id(client.instance_ids, location->instance_id);
  };
  std::erase_if(client.locations, [&](const auto& location) {
    return (is_dropped(location) || !contains_id(previous_ids, location->instance_id)) &&
           map::find_location_fence(transaction, *stored, location->instance_id).empty();
  });
  while (std::ranges::count_if(client.locations, is_dropped) > kMaxDroppedLocationCount)
    client.locations.erase(std::ranges::find_if(client.locations, is_dropped));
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
  return delete_existing_record<fb::LocationFence>(transaction, command, map::make_location_fence_key(scope),
                                                   command.fields.has_member("host") ? "host" : "site", "a fence of ",
                                                   scope);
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
     .apply_command = remove_location_fence},
    {.name = "site.unfence",
     .role = Role::kOperator,
     .summary = "Delete the fence of a site",
     .consequence = "admits the fenced instances that are still assigned there",
     .fields = kFencedSiteFields,
     .example = R"({"site": "east"})",
     .apply_command = remove_location_fence},
};

}  // namespace

Status update_locations(const Transaction& transaction, fb::ClientT& client,
                        const std::vector<std::string>& previous_ids, std::string_view host) {
  erase_obsolete_locations(transaction, client, previous_ids);
  if (host.empty()) return {};
  const std::string_view site = find_indexed_host_site(transaction, host);
  // During a live migration, the source may have no host, and is not on that of the target.
  const bool has_new_instance =
      std::ranges::any_of(client.instance_ids, [&](const std::string& id) { return !contains_id(previous_ids, id); });
  for (const std::string& id : client.instance_ids) {
    const auto existing = std::ranges::find(client.locations, id, &fb::InstanceLocationT::instance_id);
    if (existing != client.locations.end()) {
      // Its host had no site then. This can only add a fence.
      if ((*existing)->host == host && (*existing)->site.empty()) (*existing)->site = site;
      continue;
    }
    if (has_new_instance && contains_id(previous_ids, id)) continue;
    RETURN_IF_ERROR(check_not_just_fenced(transaction, "host", host));
    RETURN_IF_ERROR(check_not_just_fenced(transaction, "site", site));
    fb::InstanceLocationT& location = *client.locations.emplace_back(std::make_unique<fb::InstanceLocationT>());
    location.instance_id = id;
    location.host = host;
    location.site = site;
    location.version = transaction.get_header().command_index;
  }
  return {};
}

const CommandFamily kLocationFenceCommands{"Fences of hosts and sites", kLocationFenceTypes};

}  // namespace clustermap::module
