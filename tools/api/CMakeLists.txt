# The test support library defines the host calls, which the declarations' handlers refer to.
add_executable(describe_module describe_module.cc)
target_link_libraries(describe_module PRIVATE clustermap_module_support)
set_target_properties(describe_module PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
