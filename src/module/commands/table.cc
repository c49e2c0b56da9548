#include "module/commands/table.h"

namespace clustermap::module {

Result<const CommandType*> get_command_type(std::string_view name) {
  for (const CommandFamily* family : kCommandFamilies) {
    for (const CommandType& type : family->types) {
      if (type.name == name) return &type;
    }
  }
  if (name == "batch") return make_error(kInvalidArgument, "type", "type must not be batch inside a batch");
  std::string names;
  for (const CommandFamily* family : kCommandFamilies) {
    for (const CommandType& type : family->types) {
      if (type.role != Role::kController) names.append(type.name).append(", ");
    }
  }
  return make_error(kInvalidArgument, "type", "type must be one of ", names, "batch");
}

}  // namespace clustermap::module
