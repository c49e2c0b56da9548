add_executable(simulate-restores main.cc chain.cc operator.cc plan_checks.cc world.cc
               ../../enable_invariant_checks.cc)
set_target_properties(simulate-restores PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(simulate-restores PRIVATE clustermap_restore clustermap_replica clustermap_feed CLI11::CLI11)
foreach(first_seed RANGE 1 10000 2500)
  add_test(NAME simulation.restore_seeds_from_${first_seed}
           COMMAND simulate-restores --first-seed ${first_seed} --seed-count 2500)
endforeach()
