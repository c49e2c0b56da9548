add_executable(agent-reader reader.cc)
target_link_libraries(agent-reader PRIVATE clustermap::client nlohmann_json::nlohmann_json Threads::Threads)
