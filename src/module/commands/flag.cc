#include "module/commands/table.h"
#include "module/dependent_records.h"

namespace clustermap::module {
namespace {

constexpr std::string_view kClusterScope = "cluster";

std::string_view get_scope_name(std::string_view scope) { return scope.substr(scope.find(':') + 1); }

Status validate_scope(JsonValue& value) {
  const std::string_view scope = value.text;
  const bool has_name = scope.starts_with("rack:") || scope.starts_with("host:");
  if (scope == kClusterScope || (has_name && map::is_valid_name(get_scope_name(scope)))) return {};
  return make_value_error("cluster, rack:NAME or host:NAME");
}

Status set_flag(Transaction& transaction, const Command& command) {
  fb::FlagT flag;
  flag.flag = command.fields.get_text("flag");
  flag.scope = command.fields.get_text("scope");
  if (!has_flag_scope(flag.scope)) return make_error(kNotFound, "scope", "scope ", flag.scope, " has no daemon");
  const std::string key = map::make_flag_key(flag.flag, flag.scope);
  RETURN_IF_ERROR(check_record_version<fb::Flag>(transaction, command, key));
  return transaction.put_record(key, flag);
}

Status unset_flag(Transaction& transaction, const Command& command) {
  const std::string_view flag = command.fields.get_text("flag");
  const std::string_view scope = command.fields.get_text("scope");
  return delete_existing_record<fb::Flag>(transaction, command, map::make_flag_key(flag, scope), "flag", "flag ", flag,
                                          " on ", scope);
}

constexpr ValueType kFlagScope{
    .kind = ValueType::Kind::kString, .pattern = "^(cluster|rack:.+|host:.+)$", .validate_value = validate_scope};
constexpr Field kFlagFields[] = {{"flag", map::kFlagChoice, "The flag"},
                                 {"scope", kFlagScope, "`cluster`, `rack:NAME` or `host:NAME`"}};

constexpr CommandType kFlagTypes[] = {
    {.name = "flag.set",
     .role = Role::kOperator,
     .summary = "Set a flag",
     .details = "The rack or host must exist, and loses the flag with its last daemon",
     .fields = kFlagFields,
     .example = R"({"flag": "noout", "scope": "cluster"})",
     .apply_command = set_flag,
     .is_priority = true},
    {.name = "flag.unset",
     .role = Role::kOperator,
     .summary = "Clear a flag",
     .fields = kFlagFields,
     .example = R"({"flag": "noout", "scope": "cluster"})",
     .apply_command = unset_flag},
};

}  // namespace

const CommandFamily kFlagCommands{"Flags", kFlagTypes};

}  // namespace clustermap::module
