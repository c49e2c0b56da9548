add_executable(recording-subscriber recording_subscriber.cc)
target_link_libraries(recording-subscriber PRIVATE clustermap::client nlohmann_json::nlohmann_json)
