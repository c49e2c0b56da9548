add_library(unreadable_file MODULE unreadable_file.cc)
set_target_properties(unreadable_file PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
# A sanitizer's runtime cannot be loaded by a preloaded library.
target_compile_options(unreadable_file PRIVATE -fno-sanitize=all)
target_link_options(unreadable_file PRIVATE -fno-sanitize=all)
