file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(feed_simulator STATIC ${sources})
target_include_directories(feed_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests ..)
target_link_libraries(feed_simulator PUBLIC clustermap_feed)

add_subdirectory(scenarios)
