#pragma once

#include <string>
#include <string_view>

namespace clustermap::feed {

// That of this program, such as "0.3.0".
std::string_view get_release();
// An empty release precedes all others.
bool is_earlier_release(const std::string& release, const std::string& other_release);

}  // namespace clustermap::feed
