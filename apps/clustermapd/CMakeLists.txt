file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(clustermapd_objects OBJECT ${sources})
target_compile_definitions(clustermapd_objects PRIVATE CLUSTERMAP_VERSION="${PROJECT_VERSION}")
target_link_libraries(clustermapd_objects PUBLIC clustermap_replica clustermap_sandbox clustermap_gateway
                      clustermap_canary clustermap_relay clustermap_controller clustermap_agent absl::strings CLI11::CLI11)
# glibc's malloc takes a quarter of a busy gateway's time. AddressSanitizer has its own allocator.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize=address")
  target_link_libraries(clustermapd_objects PUBLIC PkgConfig::jemalloc)
endif()

function(add_server_program name embedded_module)
  add_executable(${name})
  target_link_libraries(${name} PRIVATE clustermapd_objects ${embedded_module})
endfunction()

add_server_program(clustermapd clustermap_embedded_module)
install(TARGETS clustermapd)
add_server_program(clustermapd-faults clustermap_embedded_module_faults)
add_server_program(clustermapd-next clustermap_embedded_module_next)
add_library(clustermapd_native_bugs OBJECT testing/native_bugs.cc)
target_link_libraries(clustermapd_native_bugs PRIVATE clustermap_protocol)
target_link_libraries(clustermapd-faults PRIVATE clustermapd_native_bugs)
target_link_libraries(clustermapd-next PRIVATE clustermapd_native_bugs)
