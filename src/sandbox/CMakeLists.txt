include(${PROJECT_SOURCE_DIR}/cmake/wasm.cmake)

add_clustermap_library(sandbox USES map worker_client INCLUDES module
                       LINKS absl::btree absl::flat_hash_map PkgConfig::seccomp ${WABT_LIBRARY})

file(GLOB_RECURSE map_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/base/*.cc ${PROJECT_SOURCE_DIR}/src/map/*.cc)
file(GLOB_RECURSE module_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/module/*.cc)

# The native libraries generate the FlatBuffers headers.
add_wasm_objects(wasm_map SOURCES ${map_sources})
add_dependencies(wasm_map clustermap_map)

# One translation unit compiles in a fifth of the time, and inlines across files.
list(TRANSFORM module_sources REPLACE ".+" "#include \"\\0\"\n" OUTPUT_VARIABLE include_lines)
string(CONCAT unity_contents ${include_lines})
set(unity_source ${PROJECT_BINARY_DIR}/wasm/module_unity.cc)
file(CONFIGURE OUTPUT ${unity_source} CONTENT "${unity_contents}")

# The other arguments are preprocessor definitions, which only src/module may test.
function(add_module_variant name)
  add_wasm_objects(wasm_${name} SOURCES ${unity_source} DEFINITIONS ${ARGN})
  add_dependencies(wasm_${name} clustermap_module)
  add_embedded_module(${name} wasm_map wasm_${name})
endfunction()

add_module_variant(module)
add_module_variant(module_faults CLUSTERMAP_INJECT)
add_module_variant(module_next CLUSTERMAP_INJECT CLUSTERMAP_NEXT)
