add_executable(client-benchmark main.cc)
target_include_directories(client-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(client-benchmark PRIVATE clustermap_client)
