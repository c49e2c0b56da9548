#include "module/commands/table.h"

namespace clustermap::module {
namespace {

constexpr const CommandType* kCommandTypes[] = {
    &kClientGrant,    &kClientRevoke,     &kBlocklistAdd, &kBlocklistRemove, &kBlocklistExpire,  &kDaemonCreate,
    &kDaemonReplace,  &kDaemonReweight,   &kDaemonMarkIn, &kDaemonMarkOut,   &kDaemonMarkDown,   &kDaemonRemove,
    &kDaemonBoot,     &kDaemonCancelBoot, &kDaemonFail,   &kDaemonAutoOut,   &kHostMove,         &kOverrideSet,
    &kOverrideRemove, &kPoolCreate,       &kPoolUpdate,   &kPoolDelete,      &kPoolRevokeGrants, &kFlagSet,
    &kFlagUnset,      &kTokenCreate,      &kTokenRevoke,  &kRelayAdd,        &kRelayRemove,      &kAgentAdd,
    &kAgentRemove,    &kDaemonSetSource,
#ifdef CLUSTERMAP_NEXT
    &kTestNextOnly,
#endif
};

}  // namespace

Result<const CommandType*> get_command_type(std::string_view name) {
  for (const CommandType* type : kCommandTypes) {
    if (type->name == name) return type;
  }
  if (name == "batch") return make_error(kInvalidArgument, "type", "type must not be batch inside a batch");
  std::string names;
  for (const CommandType* type : kCommandTypes) {
    if (type->role != Role::kController) names.append(type->name).append(", ");
  }
  return make_error(kInvalidArgument, "type", "type must be one of ", names, "batch");
}

}  // namespace clustermap::module
