add_executable(agent-reader reader.cc)
target_link_libraries(agent-reader PRIVATE clustermap::client nlohmann_json::nlohmann_json Threads::Threads)

# The same with a library that has the bugs of clustermapd-faults.
add_executable(agent-reader-faults reader.cc)
target_link_libraries(agent-reader-faults PRIVATE clustermap_client clustermapd_native_bugs nlohmann_json::nlohmann_json
                                                  Threads::Threads)
add_dependencies(agent-reader-faults clustermap-trial-faults)
