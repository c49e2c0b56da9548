add_executable(client-driver driver.cc)
target_link_libraries(client-driver PRIVATE clustermap::client nlohmann_json::nlohmann_json)
