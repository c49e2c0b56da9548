#include <algorithm>

#include "module/attachments.h"
#include "module/commands/feature.h"
#include "module/commands/instance_keys.h"
#include "module/commands/location_fence.h"
#include "module/commands/removal_marks.h"
#include "module/commands/table.h"
#include "module/fenced_locations.h"
#include "module/instance_fences.h"
#include "module/tenants.h"
#include "module/token_scope.h"

namespace clustermap::module {
namespace {

// Sets the `number` of each member to its access bits.
Status validate_grants(JsonValue& value) {
  if (value.kind != JsonValue::Kind::kObject || value.children.size() > kMaxGrantCount) {
    return make_value_error("an object with at most ", kMaxGrantCount, R"( pools, such as {"volumes": "rw"})");
  }
  std::vector<std::string_view> pool_names;
  pool_names.reserve(value.children.size());
  for (JsonValue& grant : value.children) {
    if (!map::is_valid_name(grant.key))
      return make_error(kInvalidArgument, "", "has a key that is not a valid pool name");
    if (!validate_value(grant, map::kAccessChoice)) {
      return make_error(kInvalidArgument, "", "must map pool ", grant.key, " to r, w or rw");
    }
    ++grant.number;
    pool_names.emplace_back(grant.key);
  }
  std::ranges::sort(pool_names);
  if (const auto duplicate = std::ranges::adjacent_find(pool_names); duplicate != pool_names.end()) {
    return make_error(kInvalidArgument, "", "has the duplicate key ", *duplicate);
  }
  return {};
}

void assign_public_keys(fb::ClientT& client, const Command& command) {
  client.public_keys.clear();
  for (const JsonValue& public_key : command.fields.get_member("public_keys").children) {
    client.public_keys.insert(client.public_keys.end(), public_key.text.begin(), public_key.text.end());
  }
}

// The stored mask is 0 for all sections.
uint32_t compute_section_mask(const JsonValue& sections) {
  uint32_t mask = 0;
  for (const JsonValue& section : sections.children) mask |= 1U << section.number;
  return mask == (1U << map::kSectionNames.size()) - 1 ? 0 : mask;
}

Result<fb::ClientT> load_client(const RecordReader& records, const Command& command) {
  const std::string_view name = command.fields.get_text("name");
  const auto* record = map::find_decoded<fb::Client>(records, map::make_client_key(name));
  if (record == nullptr) return make_error(kNotFound, "name", "client ", name, " does not exist");
  RETURN_IF_ERROR(check_version(command, record->version()));
  return map::unpack_record(*record);
}

// Call when the command gives a key to `client`, which exists.
Status claim_existing_grants(Transaction& transaction, const Command& command, fb::ClientT& client) {
  const auto* previous = map::find_decoded<fb::Client>(transaction, map::make_client_key(client.name));
  return claim_pool_grants(transaction, command.caller, previous, client);
}

Status grant_client(Transaction& transaction, const Command& command) {
  fb::ClientT client;
  client.name = command.fields.get_text("name");
  const std::string key = map::make_client_key(client.name);
  RETURN_IF_ERROR(check_record_version<fb::Client>(transaction, command, key));
  RETURN_IF_ERROR(check_removal_condition(transaction, command, key));
  assign_public_keys(client, command);
  for (const JsonValue& grant : command.fields.get_member("pools").children) {
    const auto pool = get_pool(transaction, grant.key, "pools");
    RETURN_IF_ERROR(pool);
    client.grants.emplace_back((*pool)->id(), grant.number);
  }
  std::ranges::sort(client.grants, {}, &fb::Grant::pool_id);
  const auto* previous = map::find_decoded<fb::Client>(transaction, key);
  if (previous != nullptr) client.sections = previous->sections();
  if (const JsonValue* sections = command.fields.find_member("sections"))
    client.sections = compute_section_mask(*sections);
  RETURN_IF_ERROR(restrict_client_sections(command.caller, command.fields, client));
  if (previous != nullptr) {
    fb::ClientT retained = map::unpack_record(*previous);
    client.namespaces = std::move(retained.namespaces);
    client.writer_index = retained.writer_index;
    client.is_assigned = retained.is_assigned;
    client.instance_ids = std::move(retained.instance_ids);
    client.locations = std::move(retained.locations);
    client.unlocated_since_version = retained.unlocated_since_version;
    client.instance_keys = std::move(retained.instance_keys);
    RETURN_IF_ERROR(check_keys_are_distinct(client, "public_keys"));
  }
  RETURN_IF_ERROR(claim_pool_grants(transaction, command.caller, previous, client));
  if (previous == nullptr) release_fence_pools(transaction, client.name);
  if (previous == nullptr) initialize_locations(transaction, client);
  RETURN_IF_ERROR(assign_client_owner(transaction, command.caller, previous, client));
  if (const std::string_view owner = command.fields.get_text("owner", client.owner); owner != client.owner) {
    if (command.caller.role == Role::kOrchestrator)
      return make_error(kForbidden, "owner", "changing owner requires the role operator");
    client.owner = owner;
  }
  if (command.fields.has_member("owner") && command.caller.role != Role::kOrchestrator) {
    // As after a revocation, an owner without a token restricts nobody.
    const auto register_match = [&](std::string_view, const fb::Token& token) {
      return map::to_view(token.name()) == client.owner ? register_owner(transaction, client.owner) : Status();
    };
    RETURN_IF_ERROR(visit_decoded<fb::Token>(transaction, map::kTokenPrefix, register_match));
  }
  return transaction.put_record(key, client);
}

// The writer stays while it is assigned, so that neither a live migration's target nor another order of `instance_ids`
// hands an exclusive namespace over. Otherwise it is the first instance that was already assigned, or else the first.
void update_writer_index(fb::ClientT& client, const std::vector<std::string>& previous_ids) {
  const size_t previous_index = std::exchange(client.writer_index, 0);
  if (previous_index >= previous_ids.size()) return;
  auto writer = std::ranges::find(client.instance_ids, previous_ids[previous_index]);
  if (writer == client.instance_ids.end()) writer = std::ranges::find_first_of(client.instance_ids, previous_ids);
  if (writer != client.instance_ids.end()) client.writer_index = writer - client.instance_ids.begin();
}

// Without `instance_ids`, permits every instance.
Status assign_client(Transaction& transaction, const Command& command) {
  auto client = load_client(transaction, command);
  RETURN_IF_ERROR(client);
  const PreviousAssignment previous(*client);
  client->is_assigned = command.fields.has_member("instance_ids");
  client->instance_ids.clear();
  if (previous.is_assigned && !client->is_assigned) RETURN_IF_ERROR(check_no_exclusive_write(transaction, *client));
  if (client->is_assigned) {
    RETURN_IF_ERROR(require_feature(transaction, restrict_force(command), Feature::kClientAssignment));
    for (const JsonValue& id : command.fields.get_member("instance_ids").children)
      client->instance_ids.push_back(id.text);
  }
  const std::string_view host = command.fields.get_text("host");
  if (!host.empty()) RETURN_IF_ERROR(require_feature(transaction, restrict_force(command), Feature::kLocationFences));
  RETURN_IF_ERROR(update_instance_keys(transaction, restrict_force(command), *client));
  if (command.fields.has_member("instance_keys")) RETURN_IF_ERROR(claim_existing_grants(transaction, command, *client));
  update_writer_index(*client, previous.instance_ids);
  RETURN_IF_ERROR(update_locations(transaction, *client, previous, host));
  return transaction.put_record(map::make_client_key(client->name), *client);
}

Status set_client_keys(Transaction& transaction, const Command& command) {
  auto client = load_client(transaction, command);
  RETURN_IF_ERROR(client);
  assign_public_keys(*client, command);
  RETURN_IF_ERROR(check_keys_are_distinct(*client, "public_keys"));
  RETURN_IF_ERROR(claim_existing_grants(transaction, command, *client));
  return transaction.put_record(map::make_client_key(client->name), *client);
}

Status revoke_client(Transaction& transaction, const Command& command) {
  const std::string_view name = command.fields.get_text("name");
  mark_removal(transaction, map::make_client_key(name));
  keep_fence_owner(transaction, name);
  keep_fence_pools(transaction, name);
  const auto* record = map::find_decoded<fb::Client>(transaction, map::make_client_key(name));
  if (record != nullptr) archive_fenced_locations(transaction, *record);
  if (record != nullptr && record->namespaces() != nullptr) {
    fb::ClientT client = map::unpack_record(*record);
    RETURN_IF_ERROR(detach_namespaces(transaction, client, [](const auto&) { return true; }));
  }
  return delete_existing_record<fb::Client>(transaction, command, map::make_client_key(name), "name", "client ", name);
}

void estimate_client_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  if (fields.has_member("owner")) estimate.add_records(map::kTokenPrefix);
  if (const JsonValue* keys = fields.find_member("instance_keys")) estimate.add_references(keys->children.size());
  if (const JsonValue* pools = fields.find_member("pools")) estimate.add_references(pools->children.size());
  estimate_archive_fuel(records, fields.get_text("name"), estimate);
  if (const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(fields.get_text("name")))) {
    const size_t namespace_count = flatbuffers::VectorLength(client->namespaces());
    estimate.add_references(flatbuffers::VectorLength(client->grants()) +
                            flatbuffers::VectorLength(client->locations()) +
                            flatbuffers::VectorLength(client->instance_keys()) + namespace_count);
    if (const std::string_view type = fields.get_text("type"); type == "client.revoke" || type == "client.unassign")
      estimate_namespace_fuel(namespace_count, estimate);
  }
}

constexpr ValueType kGrants{.kind = ValueType::Kind::kDictionary,
                            .name = "Grants",
                            .maximum = kMaxGrantCount,
                            .element = &map::kAccessChoice,
                            .validate_value = validate_grants};
constexpr Field kClientName{"name", kName, "The client name"};
constexpr Field kGrantFields[] = {
    kClientName,
    {"public_keys", kList<kPublicKey, kMaxClientKeyCount>, "The client's public keys"},
    {"pools", kGrants, "The access to each pool, by the pool's name"},
    {"sections", kList<map::kSectionChoice, map::kSectionNames.size()>,
     "The sections that the client may receive (default: unchanged, or all for a new client)", kOptional},
    {"owner", kName, "For an operator: the orchestrator token that owns the client (default: unchanged)", kOptional},
    kRemovalCondition,
};
constexpr Field kAssignFields[] = {
    kClientName,
    {"instance_ids", kList<kInstanceId, kMaxAssignedInstanceCount, 0>, "The instances that may connect and do I/O"},
    {"host", kName,
     "The host of those that are assigned for the first time, or if there is none, of the one without a host. They "
     "may connect only from there",
     kOptional},
    {"instance_keys", kInstanceKeys,
     "By instance id, the only key with which that instance is accepted. An instance that stays assigned keeps its "
     "key, unless this gives another or an empty string",
     kOptional},
};
constexpr Field kClientNameFields[] = {kClientName};

constexpr CommandType kClientTypes[] = {
    {.name = "client.grant",
     .role = Role::kOrchestrator,
     .summary = "Set a client's keys and pools, replacing any earlier grant",
     .details = "Its assignment and its namespaces remain, and so do its `sections` and `owner` unless they are given",
     .fields = kGrantFields,
     .example = R"({"name": "vm-1", "public_keys": ["11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="], )"
                R"("pools": {"volumes": "rw"}})",
     .apply_command = grant_client,
     .estimate_fuel = estimate_client_fuel},
    {.name = "client.set_keys",
     .role = Role::kOrchestrator,
     .summary = "Replace a client's keys, and nothing else",
     .fields = std::span(kGrantFields).first(2),
     .example = R"({"name": "vm-1", "public_keys": ["11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="]})",
     .apply_command = set_client_keys,
     .estimate_fuel = estimate_client_fuel,
     .is_priority = true},
    {.name = "client.assign",
     .role = Role::kOrchestrator,
     .summary = "Fence every instance of a client but the given ones",
     .details = "`[]` permits none, and two permit a live migration. The blocklist still applies. Requires the feature "
                "`client_assignment`, with `host` also `location_fences`, and with a key `instance_keys`",
     .fields = kAssignFields,
     .example = R"({"name": "vm-1", "instance_ids": ["a1", "b2"]})",
     .apply_command = assign_client,
     .estimate_fuel = estimate_client_fuel,
     .is_priority = true},
    {.name = "client.unassign",
     .role = Role::kOrchestrator,
     .summary = "Permit every instance of a client again",
     .details = "Rejected while the client writes to an exclusive namespace",
     .consequence = "admits the instances that the assignment has fenced",
     .fields = kClientNameFields,
     .example = R"({"name": "vm-1"})",
     .apply_command = assign_client,
     .estimate_fuel = estimate_client_fuel},
    {.name = "client.revoke",
     .role = Role::kOrchestrator,
     .summary = "Delete a client",
     .details = "Its assignment and its attachments are deleted with it, and its blocklist entries and the "
                "fences of hosts and sites remain",
     .consequence = "ends the client's access to every pool",
     .fields = kClientNameFields,
     .example = R"({"name": "vm-1"})",
     .apply_command = revoke_client,
     .estimate_fuel = estimate_client_fuel,
     .is_priority = true},
};

}  // namespace

const CommandFamily kClientCommands{"Clients", kClientTypes};

}  // namespace clustermap::module
