#pragma once

#include <string>

namespace clustermap::os {

// Returns a value that no other boot of this machine has. Where the kernel offers none, each call returns a new one.
// Throws std::system_error.
std::string read_boot_id();

}  // namespace clustermap::os
