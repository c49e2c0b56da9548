#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <new>
#include <string_view>

#include "base/result.h"
#include "clustermap/cluster_map.h"
#include "clustermap/clustermap.h"

// What the files of the C interface share.
namespace clustermap::client {

// Returns `fallback` for a code that the C interface lacks.
clustermap_error to_c_error(ErrorCode code, clustermap_error fallback = CLUSTERMAP_INTERNAL);
// Keeps `message` for clustermap_get_error_message(), and returns `error`.
clustermap_error report_error(clustermap_error error, std::string_view message);
// Reports the exception that is being handled.
clustermap_error report_exception();

// Runs `function`, which returns a clustermap_error or nothing, and converts its exceptions.
template <typename Function>
clustermap_error call_guarded(const Function& function) noexcept try {
  if constexpr (std::is_void_v<decltype(function())>) {
    function();
    return CLUSTERMAP_OK;
  } else {
    return function();
  }
} catch (...) {
  return report_exception();
}

// Truncates `text` to fit, with its terminating NUL.
template <size_t capacity>
void copy_text(std::string_view text, char (&buffer)[capacity]) {
  buffer[text.copy(buffer, capacity - 1)] = '\0';
}

// Sets `*count` also if `capacity` is too small.
template <typename Item>
clustermap_error copy_items(const auto& items, Item* output, size_t capacity, size_t* count, const auto& convert) {
  *count = items.size();
  if (items.size() > capacity) {
    return report_error(CLUSTERMAP_BUFFER_TOO_SMALL, fmt::format("capacity is {}, expected {}", capacity, *count));
  }
  std::ranges::transform(items, output, convert);
  return CLUSTERMAP_OK;
}

clustermap_error copy_mapping(const PgMapping& source, clustermap_pg_mapping* mapping);

inline clustermap_attachment convert_attachment(const NamespaceAttachment& source) {
  clustermap_attachment attachment{
      source.pool_id, static_cast<clustermap_access>(source.access), source.is_exclusive, {}};
  copy_text(source.namespace_name, attachment.namespace_name);
  return attachment;
}

inline const char* get_text_or_empty(const char* text) { return text == nullptr ? "" : text; }

static_assert(sizeof(ClusterMap) == sizeof(clustermap_map));

inline void store_map(ClusterMap source, clustermap_map* map) { new (map) ClusterMap(std::move(source)); }

inline const ClusterMap& get_stored_map(const clustermap_map* map) {
  return *std::launder(reinterpret_cast<const ClusterMap*>(map));
}

// Null stands for the empty map of epoch 0.
inline ClusterMap get_map_or_empty(const clustermap_map* map) {
  return map == nullptr ? ClusterMap() : get_stored_map(map);
}

}  // namespace clustermap::client
