#pragma once

#include <array>
#include <initializer_list>
#include <string_view>

namespace clustermap {

using Digest = std::array<char, 32>;

// Hashes the concatenation of `parts`.
Digest compute_sha256(std::initializer_list<std::string_view> parts);

inline std::string_view to_view(const Digest& digest) { return {digest.data(), digest.size()}; }

}  // namespace clustermap
