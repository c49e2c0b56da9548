file(GLOB simulator_sources CONFIGURE_DEPENDS simulator/*.cc)
add_library(simulator STATIC ${simulator_sources})
target_include_directories(simulator PUBLIC .)
target_link_libraries(simulator PUBLIC clustermap_replica)

add_executable(simulate main.cc ../enable_invariant_checks.cc)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(simulate PRIVATE simulator CLI11::CLI11)
foreach(first_seed RANGE 1 2000 100)
  add_test(NAME simulation.seeds_from_${first_seed} COMMAND simulate --first-seed ${first_seed} --seed-count 100)
endforeach()

add_subdirectory(scenarios)
