find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)

add_library(object_store_network OBJECT network.cc tls_socket.cc)
target_link_libraries(object_store_network PUBLIC clustermap::client nlohmann_json::nlohmann_json OpenSSL::SSL)

add_executable(object-store-daemon daemon.cc heartbeats.cc journal.cc local_copies.cc map_history.cc peering.cc
                                   primary_pg.cc)
target_link_libraries(object-store-daemon PRIVATE object_store_network)

add_executable(object-store-client client.cc)
target_link_libraries(object-store-client PRIVATE object_store_network)
