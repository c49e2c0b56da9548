#include <algorithm>

#include "map/record_json.h"
#include "module/commands/table.h"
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
    if (!match_choice(grant, map::kAccessNames)) {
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

Status grant_client(Transaction& transaction, const Command& command) {
  fb::ClientT client;
  client.name = command.fields.get_text("name");
  const std::string key = map::make_client_key(client.name);
  RETURN_IF_ERROR(check_record_version<fb::Client>(transaction, command, key));
  for (const JsonValue& public_key : command.fields.get_member("public_keys").children) {
    client.public_keys.insert(client.public_keys.end(), public_key.text.begin(), public_key.text.end());
  }
  for (const JsonValue& grant : command.fields.get_member("pools").children) {
    const auto pool = get_pool(transaction, grant.key, "pools");
    RETURN_IF_ERROR(pool);
    client.grants.emplace_back((*pool)->id(), grant.number);
  }
  std::ranges::sort(client.grants, {}, &fb::Grant::pool_id);
  if (const JsonValue* sections = command.fields.find_member("sections")) {
    for (const JsonValue& section : sections->children) client.sections |= 1U << section.number;
  }
  RETURN_IF_ERROR(
      assign_client_owner(transaction, command.caller, map::find_decoded<fb::Client>(transaction, key), client));
  return transaction.put_record(key, client);
}

Status revoke_client(Transaction& transaction, const Command& command) {
  const std::string_view name = command.fields.get_text("name");
  return delete_existing_record<fb::Client>(transaction, command, map::make_client_key(name), "name", "client ", name);
}

void estimate_client_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  if (const JsonValue* pools = fields.find_member("pools")) estimate.add_references(pools->children.size());
  if (const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(fields.get_text("name")))) {
    estimate.add_references(flatbuffers::VectorLength(client->grants()));
  }
}

constexpr Field kGrantFields[] = {
    {"name", validate_name},
    {"public_keys", validate_list<validate_public_key, kMaxClientKeyCount>},
    {"pools", validate_grants},
    {"sections", validate_list<validate_choice<map::kSectionNames>, map::kSectionNames.size()>, kOptional},
};
constexpr Field kRevokeFields[] = {{"name", validate_name}};

}  // namespace

const CommandType kClientGrant{.name = "client.grant",
                               .role = Role::kOrchestrator,
                               .fields = kGrantFields,
                               .apply_command = grant_client,
                               .estimate_fuel = estimate_client_fuel};
const CommandType kClientRevoke{.name = "client.revoke",
                                .role = Role::kOrchestrator,
                                .fields = kRevokeFields,
                                .apply_command = revoke_client,
                                .estimate_fuel = estimate_client_fuel,
                                .is_priority = true};

}  // namespace clustermap::module
