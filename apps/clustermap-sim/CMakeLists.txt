file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(clustermap_sim STATIC ${sources} ../clustermapd/certificates.cc)
target_include_directories(clustermap_sim PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(clustermap_sim PUBLIC clustermap_client nlohmann_json::nlohmann_json absl::random_distributions
                                            absl::strings)

add_executable(clustermap-sim main.cc)
target_compile_definitions(clustermap-sim PRIVATE CLUSTERMAP_VERSION="${PROJECT_VERSION}")
target_link_libraries(clustermap-sim PRIVATE clustermap_sim CLI11::CLI11)
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize=address")
  target_link_libraries(clustermap-sim PRIVATE PkgConfig::jemalloc)
endif()
