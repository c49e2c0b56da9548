#include "module/commands/command.h"

namespace clustermap::module {

Status check_version(const Command& command, uint64_t version) {
  const uint64_t expected_version = command.fields.get_number("if_version", version);
  if (expected_version == version) return {};
  return make_error(kVersionMismatch, "if_version", "if_version is ", expected_version, ", but the record ",
                    version == 0 ? "does not exist" : concatenate_text("has version ", version));
}

}  // namespace clustermap::module
