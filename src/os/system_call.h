#pragma once

#include <cerrno>
#include <system_error>

namespace clustermap {

// Returns `result`, or throws std::system_error with errno if it is negative.
template <typename Integer>
Integer check_system_call(Integer result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

}  // namespace clustermap
