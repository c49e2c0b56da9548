set(etcd_sources ${CMAKE_CURRENT_BINARY_DIR}/generated/etcd.pb.cc ${CMAKE_CURRENT_BINARY_DIR}/generated/etcd.pb.h)
add_custom_command(
  OUTPUT ${etcd_sources}
  COMMAND protobuf::protoc --proto_path ${CMAKE_CURRENT_SOURCE_DIR} --cpp_out generated etcd.proto
  DEPENDS etcd.proto)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(peer_bench ${sources} ${etcd_sources})
set_target_properties(peer_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin)
target_include_directories(peer_bench PRIVATE ${PROJECT_SOURCE_DIR}/apps)
target_include_directories(peer_bench SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
target_link_libraries(peer_bench PRIVATE clustermap_net PkgConfig::nghttp2 CLI11::CLI11)
