foreach(guest probe trapping)
  add_wasm_objects(wasm_${guest} SOURCES ${CMAKE_CURRENT_SOURCE_DIR}/guests/${guest}.cc)
  add_embedded_module(${guest} wasm_${guest})
endforeach()

add_clustermap_test(sandbox clustermap_sandbox clustermap_embedded_probe)
add_dependencies(sandbox_test clustermap_embedded_trapping)
target_compile_definitions(sandbox_test PRIVATE TRAPPING_MODULE_DIRECTORY="${PROJECT_BINARY_DIR}/wasm/trapping")
add_server_program(clustermapd-trapping clustermap_embedded_trapping)
