cmake_minimum_required(VERSION 3.25)
project(clustermap VERSION 0.7.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(GENERATED_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
add_compile_options("$<$<COMPILE_LANGUAGE:CXX>:-Wall;-Wextra;-Werror;-Wno-missing-designated-field-initializers>")
add_link_options(-fuse-ld=lld-19 LINKER:--as-needed)

option(BUILD_TESTING "Build the tests, the benchmarks and the examples" ON)
enable_testing()
include(GNUInstallDirs)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# Each library may depend only on those before it.
set(LIBRARY_ORDER base map module os records protocol compat restore net config worker_client paxos store
                  sandbox replica feed replica_client client canary relay agent balancer gateway controller)
foreach(library IN LISTS LIBRARY_ORDER)
  add_subdirectory(src/${library})
endforeach()

add_subdirectories(apps/*)
add_custom_target(installed_programs)
add_dependencies(installed_programs clustermapd clustermap-agent clustermapctl clustermap_shared)
add_custom_target(programs)
add_dependencies(programs installed_programs clustermapd-faults clustermapd-next clustermap-sim)
if(BUILD_TESTING)
  add_subdirectories(tests/* tests/unit/* bench/* examples tools/*)
endif()
