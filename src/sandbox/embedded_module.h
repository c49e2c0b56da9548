#pragma once

#include <string_view>

namespace clustermap::sandbox {

// The module that a binary offers.
struct EmbeddedModule {
  std::string_view wasm;
  std::string_view shared_object;
};

// Defined by the CMake targets clustermap_embedded_module, clustermap_embedded_module_faults and
// clustermap_embedded_module_next. A program links exactly one.
EmbeddedModule get_embedded_module();

}  // namespace clustermap::sandbox
