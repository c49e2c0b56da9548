#pragma once

#include <string_view>

#include "protocol/command.pb.h"

// The module of release 0.5 declares no traits, so these search the body of a command that it has admitted. A search
// may find a trait that the command lacks, but misses none.
namespace clustermap::compat {

// Returns the traits that `command` carries, or else those that its body may have.
pb::CommandTraits get_command_traits(const pb::Command& command);
// Whether `body` may revoke a token or a relay's certificate.
bool may_contain_revocation(std::string_view body);

}  // namespace clustermap::compat
