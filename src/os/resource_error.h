#pragma once

#include <new>
#include <system_error>

namespace clustermap::os {

// True if `error` reports a lack of memory, descriptors or threads, so that the same call may succeed later.
inline bool is_resource_error(const std::exception& error) {
  const auto* system_error = dynamic_cast<const std::system_error*>(&error);
  if (system_error == nullptr) return dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
  const std::error_code code = system_error->code();
  return code == std::errc::too_many_files_open || code == std::errc::too_many_files_open_in_system ||
         code == std::errc::not_enough_memory || code == std::errc::resource_unavailable_try_again;
}

}  // namespace clustermap::os
