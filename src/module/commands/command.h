#pragma once

#include <span>
#include <string_view>

#include "module/fuel.h"
#include "module/indexes.h"
#include "module/inject.h"
#include "module/request.h"
#include "module/schema.h"
#include "module/transaction.h"

// What the handlers share.
namespace clustermap::module {

struct Command {
  const JsonValue& fields;  // Validated and normalized.
  bool is_forced = false;
  Caller caller{Role::kAdmin};
};

struct CommandType {
  std::string_view name;
  Role role;
  Documentation summary;  // One line, which is also the help of clustermapctl.
  Documentation details;
  Documentation consequence;  // Of a destructive command, which clustermapctl asks to confirm.
  std::span<const Field> fields;
  // Groups of optional fields, such as "address | client instance_id". `validate_command` requires exactly one.
  Documentation alternatives;
  bool needs_optional_field = false;  // For a command that changes only the given fields.
  Documentation example;              // The fields as a JSON object.
  Status (*apply_command)(Transaction&, const Command&);
  // Checks constraints between fields.
  Status (*validate_command)(const JsonValue& fields) = nullptr;
  // Adds the work beyond that on one record.
  void (*estimate_fuel)(const RecordReader&, const JsonValue& fields, FuelEstimate&) = nullptr;
  // A fence or a revocation. A request that has only such commands may use the reserves of docs/limits.md.
  bool is_priority = false;
  // True if the command can leave a failure domain without an active daemon, so that the guard reads every pool.
  bool (*may_empty_domain)(const JsonValue& fields) = nullptr;
  // True if the command can stop a daemon or discard its data, so that the guard reads the temporary acting sets.
  bool may_stop_daemon = false;
  // Null for a command without any trait.
  abi::CommandTraits (*get_traits)(const JsonValue& fields) = nullptr;
};

// For a command whose traits do not depend on its fields.
template <abi::CommandTraits kTraits>
abi::CommandTraits get_constant_traits(const JsonValue&) {
  return kTraits;
}

struct CommandFamily {
  Documentation title;
  std::span<const CommandType> types;
};

// A batch takes all but the first.
inline constexpr Field kCommonFields[] = {
    {"if_version", kUnsigned, "Apply the command only if the record has this `version`; 0: only if it does not exist",
     kOptional},
    {"type", kString},
    {"force", kBoolean, "Permit a change that is otherwise rejected as `unsafe_change`", kOptional},
#ifdef CLUSTERMAP_INJECT
    {"inject", kInjection, {}, kOptional},
#endif
};

// Validates `fields`, which include the common ones, and the constraints between them.
Status validate_command_fields(const CommandType& type, JsonValue& fields);

// Compares `if_version`, if given, with `version`, which is 0 for an absent record.
Status check_version(const Command& command, uint64_t version);

// For a command that creates or replaces the record at `key`.
template <typename Table>
Status check_record_version(const RecordReader& records, const Command& command, std::string_view key) {
  if (!command.fields.has_member("if_version")) return {};
  const auto* record = map::find_decoded<Table>(records, key);
  return check_version(command, record == nullptr ? 0 : record->version());
}

// Deletes the record at `key`, even if it is malformed. `description` and `field` name it in a `not_found` error.
template <typename Table>
Status delete_existing_record(Transaction& transaction, const Command& command, std::string_view key,
                              std::string_view field, const auto&... description) {
  if (!transaction.find_record(key)) return make_error(kNotFound, field, description..., " does not exist");
  RETURN_IF_ERROR(check_record_version<Table>(transaction, command, key));
  return transaction.delete_record(key);
}

Error make_unsafe_error(std::string_view field, const auto&... risk) {
  return make_error(kUnsafeChange, field, risk..., "; set \"force\": true to proceed");
}

// Returns `unsafe_change` unless the command is forced.
Status require_force(const Command& command, std::string_view field, const auto&... risk) {
  if (command.is_forced) return {};
  return make_unsafe_error(field, risk...);
}

// Returns `unsafe_change` if the `name` in `field` is another spelling of a name of that kind that daemons have.
Status check_spelling(const Command& command, std::string_view field);

}  // namespace clustermap::module
