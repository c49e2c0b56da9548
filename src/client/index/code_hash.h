#pragma once

#include <string>

namespace clustermap::client {

// Equal in two programs only if they decode and index records with the same source code.
std::string get_code_hash();

}  // namespace clustermap::client
