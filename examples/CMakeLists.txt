# Builds as part of clustermap, or by itself against the installed package.
cmake_minimum_required(VERSION 3.25)
if(NOT TARGET clustermap::client)
  project(clustermap_examples LANGUAGES C CXX)
  find_package(clustermap 0.1 REQUIRED)
endif()

add_executable(example-daemon daemon.cc)
target_link_libraries(example-daemon PRIVATE clustermap::client)

add_executable(example-vm-client vm_client.cc)
target_link_libraries(example-vm-client PRIVATE clustermap::client)

add_executable(example-event-loop-client event_loop_client.c)
target_link_libraries(example-event-loop-client PRIVATE clustermap::client)
set_target_properties(example-event-loop-client PROPERTIES LINKER_LANGUAGE CXX)

add_subdirectory(object_store)
