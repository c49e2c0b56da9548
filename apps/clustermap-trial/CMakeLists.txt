# Defines a helper for the code in `directory`, which looks for it in the subdirectory `clustermap`.
function(add_trial_program name directory)
  add_executable(${name} main.cc)
  target_link_libraries(${name} PRIVATE clustermap_client ${ARGN})
  target_link_options(${name} PRIVATE LINKER:--gc-sections)
  set_target_properties(${name} PROPERTIES OUTPUT_NAME clustermap-trial RUNTIME_OUTPUT_DIRECTORY ${directory}/clustermap)
endfunction()

add_trial_program(clustermap-trial ${PROJECT_BINARY_DIR}/src/client)
add_dependencies(clustermap_shared clustermap-trial)
install(TARGETS clustermap-trial DESTINATION ${CMAKE_INSTALL_LIBDIR}/clustermap COMPONENT client)

# For the test programs that link the library statically, with injected bugs.
add_trial_program(clustermap-trial-faults ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} clustermapd_native_bugs)
