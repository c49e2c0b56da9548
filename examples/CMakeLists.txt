# Builds as part of clustermap, or by itself against the installed package.
cmake_minimum_required(VERSION 3.25)
if(NOT TARGET clustermap::client)
  project(clustermap_examples LANGUAGES CXX)
  find_package(clustermap 0.1 REQUIRED)
endif()

add_executable(example-daemon daemon.cc)
target_link_libraries(example-daemon PRIVATE clustermap::client)

add_executable(example-vm-client vm_client.cc)
target_link_libraries(example-vm-client PRIVATE clustermap::client)
