#pragma once

#include <cstdint>
#include <string_view>

namespace clustermap::gateway {

enum class Severity : uint8_t { kOk, kWarning, kCritical };

// Never kOk. A code that this version does not know, as from a later module, is a warning.
Severity get_severity(std::string_view warning_code);
std::string_view get_name(Severity severity);

}  // namespace clustermap::gateway
