add_executable(replica_load replica_load.cc)
set_target_properties(replica_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(replica_load PRIVATE clustermap_replica_client absl::random_random CLI11::CLI11 nlohmann_json::nlohmann_json)
