#pragma once

#include <string>
#include <string_view>

namespace clustermap::gateway {

// The module that this program embeds, and that a finalization activates.
struct OfferedModule {
  std::string_view wasm;
  std::string hash;  // SHA-256 of `wasm` in hexadecimal.
};

}  // namespace clustermap::gateway
