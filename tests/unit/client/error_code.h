#pragma once

#include <functional>

#include "clustermap/error.h"

namespace clustermap::test {

// Returns the code of the ClientError that `action` throws, or an empty string.
inline std::string catch_error_code(const std::function<void()>& action) {
  try {
    action();
    return {};
  } catch (const ClientError& error) {
    return error.get_code();
  }
}

}  // namespace clustermap::test
