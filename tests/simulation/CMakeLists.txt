file(GLOB simulator_sources CONFIGURE_DEPENDS simulator/*.cc)
add_library(simulator STATIC ${simulator_sources})
target_include_directories(simulator PUBLIC .)
target_link_libraries(simulator PUBLIC clustermap_replica)

add_executable(simulate main.cc ../enable_invariant_checks.cc)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(simulate PRIVATE simulator feed_simulator CLI11::CLI11)
foreach(first_seed RANGE 1 2000 100)
  add_test(NAME simulation.seeds_from_${first_seed} COMMAND simulate --first-seed ${first_seed} --seed-count 100)
endforeach()
# An expected failure; see journal/snapshot-source-with-a-gap.md.
add_test(NAME simulation.known_issue_snapshot_source_with_a_gap COMMAND simulate --first-seed 2091 --seed-count 1)
set_tests_properties(simulation.known_issue_snapshot_source_with_a_gap
                     PROPERTIES PASS_REGULAR_EXPRESSION "failed: liveness: a member does not catch up")
foreach(first_seed RANGE 1 400 50)
  add_test(NAME simulation.feed_seeds_from_${first_seed} COMMAND simulate --feed --first-seed ${first_seed} --seed-count 50)
endforeach()

add_subdirectory(feed_simulator)
add_subdirectory(scenarios)
