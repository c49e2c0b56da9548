#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "protocol/local.pb.h"

namespace clustermap::gateway {

enum class Severity : uint8_t { kOk, kWarning, kCritical };

// Never kOk. A code that this version does not know, as from a later module, is a warning.
Severity get_severity(const pb::ReplicaStatus::Warning& warning);
// Critical ones first, and otherwise in an order that is the same on every member.
void sort_warnings(std::vector<pb::ReplicaStatus::Warning>& warnings);
std::string_view get_name(Severity severity);

}  // namespace clustermap::gateway
