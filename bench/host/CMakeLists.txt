add_executable(host-client main.cc)
target_link_libraries(host-client PRIVATE clustermap::client)
