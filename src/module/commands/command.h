#pragma once

#include <span>
#include <string_view>

#include "module/fuel.h"
#include "module/indexes.h"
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
  std::span<const Field> fields;
  Status (*apply_command)(Transaction&, const Command&);
  // Checks constraints between fields.
  Status (*validate_command)(const JsonValue& fields) = nullptr;
  // Adds the work beyond that on one record.
  void (*estimate_fuel)(const RecordReader&, const JsonValue& fields, FuelEstimate&) = nullptr;
  // A fence or a revocation. A request that has only such commands may use the reserves of docs/limits.md.
  bool is_priority = false;
};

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
