#include <algorithm>
#include <set>

#include "base/encoding.h"
#include "map/access.h"
#include "map/token_hash.h"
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
  const auto role = static_cast<Role>(fields.get_number("role"));
  const bool has_scoped_reads = fields.get_number("scoped_reads") != 0;
  for (const std::string_view field : {"client_prefix", "pools"}) {
    if (!fields.has_member(field) || role == Role::kOrchestrator || (role == Role::kReader && has_scoped_reads))
      continue;
    return make_error(kInvalidArgument, field, field, " requires the role orchestrator, or reader with scoped_reads");
  }
  if (has_scoped_reads && fields.get_text("client_prefix").empty() && !fields.has_member("pools"))
    return make_error(kInvalidArgument, "scoped_reads", "scoped_reads requires pools or a nonempty client_prefix");
  return {};
}

abi::CommandTraits get_token_traits(const JsonValue& fields) {
  return {.sets_token_lifetime = fields.get_number("ttl_seconds") > 0 || fields.get_number("overlap_seconds") > 0};
}

// Returns the time that is the seconds in `field` after the command's, or `default_ms` without that field.
int64_t compute_expiry_ms(const Transaction& transaction, const JsonValue& fields, std::string_view field,
                          int64_t default_ms) {
  const auto seconds = static_cast<int64_t>(fields.get_number(field));
  return seconds > 0 ? transaction.get_header().timestamp_ms + seconds * 1000 : default_ms;
}

Status set_restrictions(const Transaction& transaction, const JsonValue& fields, fb::TokenT& token) {
  token.expires_at_ms = compute_expiry_ms(transaction, fields, "ttl_seconds", 0);
  token.ttl_seconds = fields.get_number("ttl_seconds");
  token.has_client_prefix = fields.has_member("client_prefix");
  token.client_prefix = fields.get_text("client_prefix");
  token.has_scoped_reads = fields.get_number("scoped_reads") != 0;
  if (!fields.has_member("pools")) return {};
  for (const JsonValue& name : fields.get_member("pools").children) {
    const auto pool = get_pool(transaction, name.text, "pools");
    RETURN_IF_ERROR(pool);
    token.pool_ids.push_back((*pool)->id());
  }
  std::ranges::sort(token.pool_ids);
  return {};
}

// The tokens of one name. A rotation with an overlap, or a repair, leaves several.
struct Principal {
  Principal(const RecordReader& records, std::string_view name) {
    std::ignore =
        visit_decoded<fb::Token>(records, map::kTokenPrefix, [&](std::string_view key, const fb::Token& token) {
          const bool is_permanent_admin = token.role() == fb::Role::Admin && token.expires_at_ms() == 0 &&
                                          !map::is_void_token_hash(map::to_view(token.token_sha256()));
          if (map::to_view(token.name()) == name) {
            tokens.emplace_back(key, map::unpack_record(token));
            is_admin |= is_permanent_admin;
          } else {
            ++other_token_count;
            has_other_admin |= is_permanent_admin;
          }
          return Status();
        });
  }

  const fb::TokenT& get_current_token() const {
    const auto get_rank = [](const auto& entry) {
      return map::get_token_rank(entry.second.version, entry.second.expires_at_ms);
    };
    return std::ranges::max_element(tokens, {}, get_rank)->second;
  }

  Status check_existence(const Command& command) const {
    if (tokens.empty())
      return make_error(kNotFound, "name", "token ", command.fields.get_text("name"), " does not exist");
    return check_version(command, get_current_token().version);
  }

  Status check_other_admin() const {
    if (!is_admin || has_other_admin) return {};
    return make_error(kUnsafeChange, "name", tokens.front().second.name,
                      " is the last admin token without an expiry; create another one first");
  }

  std::vector<std::pair<std::string, fb::TokenT>> tokens;  // With their keys.
  size_t other_token_count = 0;
  bool is_admin = false;  // With a secret and without an expiry, as in `has_other_admin`.
  bool has_other_admin = false;
};

// The limit counts names, so the previous secret of a rotation does not count. The local administrator, who has no
// token, is exempt, because `token recover` is the only way back without an admin token.
Status check_token_count(const RecordReader& records, const Command& command, size_t record_count) {
  if (record_count < kMaxTokenCount || command.caller.token == nullptr) return {};
  std::set<std::string> names;
  RETURN_IF_ERROR(visit_decoded<fb::Token>(records, map::kTokenPrefix, [&](std::string_view, const fb::Token& token) {
    names.insert(token.name()->str());
    return Status();
  }));
  if (names.size() < kMaxTokenCount) return {};
  return make_error(kLimitExceeded, "name", "the map already has the maximum of ", kMaxTokenCount, " tokens");
}

// Writes `token` with the command's secret.
Status add_token(Transaction& transaction, const Command& command, fb::TokenT& token) {
  const std::string_view digest = command.fields.get_text("token_sha256");
  const std::string key = map::make_token_key(digest);
  if (transaction.find_record(key))
    return make_error(kAlreadyExists, "token_sha256", "another token has this token_sha256");
  token.token_sha256.assign(digest.begin(), digest.end());
  return transaction.put_record(key, token);
}

Status create_token(Transaction& transaction, const Command& command) {
  // `token recover` must work on a full map, because raising the budget needs a token.
  if (command.caller.token == nullptr) host_declare_priority();
  fb::TokenT token;
  token.name = command.fields.get_text("name");
  token.role = static_cast<fb::Role>(command.fields.get_number("role"));
  RETURN_IF_ERROR(set_restrictions(transaction, command.fields, token));
  const Principal principal(transaction, token.name);
  if (!principal.tokens.empty()) {
    return make_error(kAlreadyExists, "name", "token ", token.name,
                      " already exists; token.rotate replaces its secret");
  }
  RETURN_IF_ERROR(check_version(command, 0));
  RETURN_IF_ERROR(check_token_count(transaction, command, principal.other_token_count));
  RETURN_IF_ERROR(add_token(transaction, command, token));
  // Clients may already name this token as their owner.
  return token.role == fb::Role::Orchestrator ? register_owner(transaction, token.name) : Status();
}

Status rotate_token(Transaction& transaction, const Command& command) {
  const Principal principal(transaction, command.fields.get_text("name"));
  RETURN_IF_ERROR(principal.check_existence(command));
  fb::TokenT previous = principal.get_current_token();
  fb::TokenT token = previous;
  token.expires_at_ms = compute_expiry_ms(transaction, command.fields, "ttl_seconds", previous.expires_at_ms);
  if (const uint32_t ttl_seconds = command.fields.get_number("ttl_seconds")) token.ttl_seconds = ttl_seconds;
  if (token.expires_at_ms != 0) RETURN_IF_ERROR(principal.check_other_admin());
  if (map::has_expired(token.expires_at_ms, transaction.get_header().timestamp_ms)) {
    return make_error(kFailedPrecondition, "ttl_seconds", "token ", token.name,
                      " has expired, so ttl_seconds is required");
  }
  const bool has_overlap = command.fields.has_member("overlap_seconds");
  RETURN_IF_ERROR(add_token(transaction, command, token));
  for (const auto& [key, other] : principal.tokens) {
    if (!has_overlap || other.token_sha256 != previous.token_sha256) {
      RETURN_IF_ERROR(transaction.delete_record(key));
      continue;
    }
    previous.expires_at_ms = compute_expiry_ms(transaction, command.fields, "overlap_seconds", 0);
    if (other.expires_at_ms != 0) previous.expires_at_ms = std::min(previous.expires_at_ms, other.expires_at_ms);
    if (token.expires_at_ms != 0) previous.expires_at_ms = std::min(previous.expires_at_ms, token.expires_at_ms - 1);
    RETURN_IF_ERROR(transaction.put_record(key, previous));
  }
  return {};
}

Status revoke_token(Transaction& transaction, const Command& command) {
  const std::string_view name = command.fields.get_text("name");
  const Principal principal(transaction, name);
  RETURN_IF_ERROR(principal.check_existence(command));
  RETURN_IF_ERROR(principal.check_other_admin());
  for (const auto& [key, token] : principal.tokens) RETURN_IF_ERROR(transaction.delete_record(key));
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
    {"scoped_reads", kBoolean,
     "`client_prefix` and `pools` limit the token's reads too, and then also apply to a reader", kOptional},
};

constexpr Field kRotateFields[] = {
    kTokenFields[0],
    {"token_sha256", kTokenHash, "The SHA-256 of the new secret"},
    {"ttl_seconds", kSeconds, "Expire after this time (default: when the token would have)", kOptional},
    {"overlap_seconds", kSeconds, "Accept the previous secret for this time (default: not at all)", kOptional},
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
     .estimate_fuel = estimate_token_fuel,
     .get_traits = get_token_traits},
    {.name = "token.rotate",
     .role = Role::kAdmin,
     .summary = "Replace a token's secret",
     .details = "The principal keeps its role, scope, clients and request ids, so a retry with the new secret is not "
                "applied again",
     .consequence = "invalidates the token's secret",
     .fields = kRotateFields,
     .example = R"({"name": "dashboard", "overlap_seconds": 3600, )"
                R"("token_sha256": "fedcba9876543210fedcba9876543210fedcba9876543210fedcba9876543210"})",
     .apply_command = rotate_token,
     .estimate_fuel = estimate_token_fuel,
     .is_priority = true,
     .get_traits = get_token_traits},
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
