add_library(slow_fsync MODULE slow_fsync.cc)
set_target_properties(slow_fsync PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin)
