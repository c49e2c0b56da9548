#pragma once

#include <fmt/format.h>

#include <span>
#include <string>
#include <vector>

namespace clustermap::controller {

// For a warning: the first few of `names`, and the count of the others.
inline std::string join_names(const std::vector<std::string>& names) {
  constexpr size_t kMaxNamedCount = 5;
  const size_t count = std::min(names.size(), kMaxNamedCount);
  const std::string text = fmt::format("{}", fmt::join(std::span(names).first(count), ", "));
  return count == names.size() ? text : fmt::format("{} and {} more", text, names.size() - count);
}

}  // namespace clustermap::controller
