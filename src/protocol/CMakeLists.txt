file(GLOB schemas CONFIGURE_DEPENDS *.proto)
file(MAKE_DIRECTORY ${GENERATED_DIRECTORY})
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM stem)
  set(outputs ${GENERATED_DIRECTORY}/protocol/${stem}.pb.cc ${GENERATED_DIRECTORY}/protocol/${stem}.pb.h)
  set(patch_command "")
  # libclustermap uses these two, and continues after std::bad_alloc.
  if(stem MATCHES "^(agent|subscriber)$")
    set(patch_command COMMAND sed -i -f ${CMAKE_CURRENT_SOURCE_DIR}/reorder_oneof_allocation.sed
                      ${GENERATED_DIRECTORY}/protocol/${stem}.pb.h)
  endif()
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc --proto_path ${PROJECT_SOURCE_DIR}/src --cpp_out ${GENERATED_DIRECTORY} ${schema}
    COMMAND sed -i -f ${CMAKE_CURRENT_SOURCE_DIR}/use_text_field.sed ${GENERATED_DIRECTORY}/protocol/${stem}.pb.cc
    ${patch_command}
    DEPENDS ${schema} reorder_oneof_allocation.sed use_text_field.sed)
  list(APPEND generated_sources ${outputs})
endforeach()
set_source_files_properties(release.cc PROPERTIES COMPILE_DEFINITIONS CLUSTERMAP_VERSION="${PROJECT_VERSION}")
add_clustermap_library(protocol USES records LINKS protobuf::libprotobuf-lite PkgConfig::zstd fmt::fmt
                       SOURCES ${generated_sources})
