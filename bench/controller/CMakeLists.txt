add_executable(mock-daemons mock_daemons.cc)
target_link_libraries(mock-daemons PRIVATE clustermap_controller clustermap_relay nlohmann_json::nlohmann_json)
