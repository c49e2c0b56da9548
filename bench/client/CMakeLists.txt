add_executable(client-benchmark main.cc)
target_include_directories(client-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(client-benchmark PRIVATE clustermap_client)

add_executable(daemon-pgs-benchmark daemon_pgs.cc)
target_include_directories(daemon-pgs-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(daemon-pgs-benchmark PRIVATE clustermap_client absl::random_distributions)

add_executable(topology-benchmark topology.cc)
target_include_directories(topology-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(topology-benchmark PRIVATE clustermap_client)

add_executable(namespaces-benchmark namespaces.cc)
target_include_directories(namespaces-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(namespaces-benchmark PRIVATE clustermap_client absl::random_distributions)

add_executable(identity-benchmark identity.cc)
target_include_directories(identity-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(identity-benchmark PRIVATE clustermap_client)
