#include "module/commands/command.h"

#include "module/spelling.h"

namespace clustermap::module {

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
