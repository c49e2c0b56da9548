#pragma once

#include <array>
#include <string_view>

#include "module/abi.h"

// This header also compiles as C++17, which wabt's interpreter headers need.
namespace clustermap::sandbox {

// What distinguishes the versions of module/abi.h. A released row never changes.
struct HostInterface {
  std::string_view import_module;
  abi::Channel last_channel;
  uint64_t call_fuel;
  // Added to `call_fuel`. A seek pays again for each record that the invocation has deleted and that it skips.
  uint64_t get_fuel;
  uint64_t seek_fuel;
  uint64_t write_fuel;
};

// journal/fuel.md derives the prices.
inline constexpr std::array<HostInterface, 1> kHostInterfaces = {{
    {abi::kImportModule, abi::Channel::kTraits, 8, 100, 200, 400},
}};

// Returns nullptr if this binary does not provide `import_module`.
inline const HostInterface* find_host_interface(std::string_view import_module) {
  for (const HostInterface& interface : kHostInterfaces) {
    if (interface.import_module == import_module) return &interface;
  }
  return nullptr;
}

}  // namespace clustermap::sandbox
