add_library(slow_fsync MODULE slow_fsync.cc)
set_target_properties(slow_fsync PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin)

add_executable(delay_link gray/delay_link.cc)
set_target_properties(delay_link PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin)
