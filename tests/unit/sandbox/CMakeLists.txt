foreach(guest probe seeking trapping failing_constructor)
  add_wasm_objects(wasm_${guest} SOURCES ${CMAKE_CURRENT_SOURCE_DIR}/guests/${guest}.cc)
  add_embedded_module(${guest} wasm_${guest})
endforeach()

add_clustermap_test(sandbox clustermap_sandbox clustermap_embedded_probe)
add_dependencies(sandbox_test clustermap_embedded_seeking clustermap_embedded_trapping
                 clustermap_embedded_failing_constructor)
target_compile_definitions(sandbox_test PRIVATE WASM_DIRECTORY="${PROJECT_BINARY_DIR}/wasm")

add_server_program(clustermapd-trapping clustermap_embedded_trapping)
