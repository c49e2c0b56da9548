file(GLOB schemas CONFIGURE_DEPENDS *.proto)
file(MAKE_DIRECTORY ${GENERATED_DIRECTORY})
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM stem)
  set(outputs ${GENERATED_DIRECTORY}/protocol/${stem}.pb.cc ${GENERATED_DIRECTORY}/protocol/${stem}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc --proto_path ${PROJECT_SOURCE_DIR}/src --cpp_out ${GENERATED_DIRECTORY} ${schema}
    DEPENDS ${schema})
  list(APPEND generated_sources ${outputs})
endforeach()
add_clustermap_library(protocol USES records LINKS protobuf::libprotobuf-lite PkgConfig::zstd fmt::fmt
                       SOURCES ${generated_sources})
