file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(clustermap_module_support STATIC ${sources})
target_include_directories(clustermap_module_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(clustermap_module_support PUBLIC clustermap_module clustermap_protocol)
