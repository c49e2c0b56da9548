#include <algorithm>

#include "base/encoding.h"
#include "module/commands/table.h"
#include "module/token_scope.h"

namespace clustermap::module {
namespace {

// Sets `text` to the digest.
Status validate_token_hash(JsonValue& value) {
  auto digest = decode_hex(value.text);
  if (!digest || digest->size() != kTokenHashBytes) return make_value_error("a SHA-256 in 64 hexadecimal digits");
  value.text = std::move(*digest);
  return {};
}

Status validate_client_prefix(JsonValue& value) {
  if (value.kind == JsonValue::Kind::kString && (value.text.empty() || map::is_valid_name(value.text))) return {};
  return make_value_error(R"(the start of a client name, without a wildcard, or "" for all clients)");
}

Status validate_token_scope(const JsonValue& fields) {
  for (const std::string_view field : {"client_prefix", "pools"}) {
    if (!fields.has_member(field) || static_cast<Role>(fields.get_number("role")) == Role::kOrchestrator) continue;
    return make_error(kInvalidArgument, field, field, " requires the role orchestrator");
  }
  return {};
}

Status set_restrictions(const Transaction& transaction, const JsonValue& fields, fb::TokenT& token) {
  if (const auto ttl_seconds = static_cast<int64_t>(fields.get_number("ttl_seconds")); ttl_seconds > 0) {
    token.expires_at_ms = transaction.get_header().timestamp_ms + ttl_seconds * 1000;
  }
  token.has_client_prefix = fields.has_member("client_prefix");
  token.client_prefix = fields.get_text("client_prefix");
  if (!fields.has_member("pools")) return {};
  for (const JsonValue& name : fields.get_member("pools").children) {
    const auto pool = get_pool(transaction, name.text, "pools");
    RETURN_IF_ERROR(pool);
    token.pool_ids.push_back((*pool)->id());
  }
  std::ranges::sort(token.pool_ids);
  return {};
}

bool is_permanent_admin(const fb::Token& token) {
  return token.role() == fb::Role::Admin && token.expires_at_ms() == 0;
}

Status create_token(Transaction& transaction, const Command& command) {
  const std::string_view digest = command.fields.get_text("token_sha256");
  fb::TokenT token;
  token.name = command.fields.get_text("name");
  token.role = static_cast<fb::Role>(command.fields.get_number("role"));
  token.token_sha256.assign(digest.begin(), digest.end());
  RETURN_IF_ERROR(set_restrictions(transaction, command.fields, token));

  size_t token_count = 0;
  const auto check_other_token = [&](std::string_view, const fb::Token& other) -> Status {
    ++token_count;
    if (map::to_view(other.name()) != token.name) return {};
    return make_error(kAlreadyExists, "name", "token ", token.name, " already exists");
  };
  RETURN_IF_ERROR(visit_decoded<fb::Token>(transaction, map::kTokenPrefix, check_other_token));
  RETURN_IF_ERROR(check_version(command, 0));
  if (token_count >= kMaxTokenCount) {
    return make_error(kLimitExceeded, "name", "the map already has the maximum of ", kMaxTokenCount, " tokens");
  }
  const std::string key = map::make_token_key(digest);
  if (transaction.find_record(key))
    return make_error(kAlreadyExists, "token_sha256", "another token has this token_sha256");
  return transaction.put_record(key, token);
}

// A repair can add a second token with the same name, so this deletes every match.
Status revoke_token(Transaction& transaction, const Command& command) {
  const std::string_view name = command.fields.get_text("name");
  bool is_found = false;
  bool is_admin = false;
  bool has_other_admin = false;
  const auto revoke_match = [&](std::string_view key, const fb::Token& token) -> Status {
    if (map::to_view(token.name()) != name) {
      has_other_admin |= is_permanent_admin(token);
      return {};
    }
    is_found = true;
    is_admin |= is_permanent_admin(token);
    RETURN_IF_ERROR(check_version(command, token.version()));
    return transaction.delete_record(key);
  };
  RETURN_IF_ERROR(visit_decoded<fb::Token>(transaction, map::kTokenPrefix, revoke_match));
  if (!is_found) return make_error(kNotFound, "name", "token ", name, " does not exist");
  if (is_admin && !has_other_admin) {
    return make_error(kUnsafeChange, "name", name,
                      " is the last admin token without an expiry; create another one first");
  }
  return release_owned_clients(transaction, name);
}

void estimate_token_fuel(const RecordReader&, const JsonValue& fields, FuelEstimate& estimate) {
  if (const JsonValue* pools = fields.find_member("pools")) estimate.add_references(pools->children.size());
  estimate.add_records(map::kTokenPrefix);
}

constexpr ValueType kTokenHash{.kind = ValueType::Kind::kString,
                               .syntax = "64 hexadecimal digits",
                               .pattern = "^[0-9a-fA-F]{64}$",
                               .validate_value = validate_token_hash,
                               .is_secret = true};
constexpr ValueType kClientPrefix = make_string_type("The start of a name", validate_client_prefix);
constexpr Field kTokenFields[] = {
    {"name", kName, "The token name, which is the principal in the audit trail"},
    {"role", map::kRoleChoice, "The token's role"},
    {"token_sha256", kTokenHash, "The SHA-256 of the secret"},
    {"ttl_seconds", kSeconds, "Expire after this time (default: never)", kOptional},
    {"client_prefix", kClientPrefix, "For an orchestrator: only these clients, whoever created them; empty means all",
     kOptional},
    {"pools", kList<kName, kMaxGrantCount>, "For an orchestrator: only clients of these pools", kOptional},
};

constexpr CommandType kTokenTypes[] = {
    {.name = "token.create",
     .role = Role::kAdmin,
     .summary = "Create an API token",
     .fields = kTokenFields,
     .example = R"({"name": "dashboard", "role": "reader", )"
                R"("token_sha256": "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef"})",
     .apply_command = create_token,
     .validate_command = validate_token_scope,
     .estimate_fuel = estimate_token_fuel},
    {.name = "token.revoke",
     .role = Role::kAdmin,
     .summary = "Delete an API token",
     .consequence = "invalidates the token",
     .fields = std::span(kTokenFields).first(1),
     .example = R"({"name": "dashboard"})",
     .apply_command = revoke_token,
     .estimate_fuel = estimate_token_fuel,
     .is_priority = true},
};

}  // namespace

const CommandFamily kTokenCommands{"Tokens", kTokenTypes};

}  // namespace clustermap::module
