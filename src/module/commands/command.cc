#include "module/commands/command.h"

#include "module/spelling.h"

namespace clustermap::module {
namespace {

Status require_optional_field(std::span<const Field> declarations, const JsonValue& fields) {
  std::vector<std::string_view> names;
  for (const Field& field : declarations) {
    if (field.presence != kOptional) continue;
    if (fields.has_member(field.name)) return {};
    names.push_back(field.name);
  }
  std::string list(names.front());
  for (size_t index = 1; index < names.size(); ++index) {
    list.append(index + 1 == names.size() ? " and " : ", ").append(names[index]);
  }
  return make_error(kInvalidArgument, names.front(), "one of ", list, " is required");
}

}  // namespace

Status validate_command_fields(const CommandType& type, JsonValue& fields) {
  RETURN_IF_ERROR(validate_fields(fields, type.fields, kCommonFields));
  if (type.needs_optional_field) RETURN_IF_ERROR(require_optional_field(type.fields, fields));
  return type.validate_command == nullptr ? Status() : type.validate_command(fields);
}

Status check_version(const Command& command, uint64_t version) {
  const uint64_t expected_version = command.fields.get_number("if_version", version);
  if (expected_version == version) return {};
  return make_error(kVersionMismatch, "if_version", "if_version is ", expected_version, ", but the record ",
                    version == 0 ? "does not exist" : concatenate_text("has version ", version));
}

Status check_spelling(const Command& command, std::string_view field) {
  const std::string_view name = command.fields.get_text(field);
  const auto other_name = name.empty() ? std::nullopt : find_other_spelling(field, name);
  if (!other_name) return {};
  return require_force(command, field, field, " ", name, " differs only in case or a final period from the existing ",
                       field, " ", *other_name, ", and would be a separate one");
}

}  // namespace clustermap::module
