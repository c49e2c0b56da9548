# libFuzzer targets. For a long run: test-bin/NAME_fuzzer -max_total_time=600 CORPUS_DIRECTORY
set(sanitizers -fsanitize=address,undefined -fno-sanitize-recover=all)
set(source_directory ${PROJECT_SOURCE_DIR}/src)
file(GLOB_RECURSE instrumented_sources CONFIGURE_DEPENDS ${source_directory}/base/*.cc ${source_directory}/map/*.cc
     ${source_directory}/module/*.cc ${source_directory}/records/*.cc ${source_directory}/protocol/*.cc)

# These objects precede the uninstrumented libraries at link time, and so replace them.
add_library(fuzz_objects OBJECT ${instrumented_sources} fuzz_support.cc ../enable_invariant_checks.cc)
target_compile_options(fuzz_objects PUBLIC -O1 -fsanitize=fuzzer-no-link ${sanitizers})
target_compile_definitions(fuzz_objects PUBLIC _GLIBCXX_ASSERTIONS)
set_source_files_properties(${source_directory}/protocol/release.cc
                            PROPERTIES COMPILE_DEFINITIONS CLUSTERMAP_VERSION="${PROJECT_VERSION}")
target_link_options(fuzz_objects PUBLIC -fsanitize=fuzzer ${sanitizers})
target_link_libraries(fuzz_objects PUBLIC clustermap_module_support)

foreach(name command query record frame delta snapshot)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_link_libraries(${name}_fuzzer PRIVATE fuzz_objects)
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  add_test(NAME fuzz.${name} COMMAND ${name}_fuzzer -seed=1 -runs=5000 -verbosity=0)
endforeach()
add_test(NAME fuzz.record.pool_copy_count_overflow
         COMMAND record_fuzzer ${CMAKE_CURRENT_SOURCE_DIR}/inputs/pool-copy-count-overflow.bin)
add_test(NAME fuzz.record.pool_unknown_failure_domain
         COMMAND record_fuzzer ${CMAKE_CURRENT_SOURCE_DIR}/inputs/pool-unknown-failure-domain.bin)
