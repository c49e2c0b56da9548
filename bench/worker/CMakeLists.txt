add_executable(worker_benchmark worker_benchmark.cc)
target_link_libraries(worker_benchmark PRIVATE clustermap_sandbox clustermap_embedded_module_faults
                      clustermap_module_support)
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize=address")
  target_link_libraries(worker_benchmark PRIVATE PkgConfig::jemalloc)  # As clustermapd does.
endif()
