foreach(library IN ITEMS stalled_read unreadable_file)
  add_library(${library} MODULE ${library}.cc)
  set_target_properties(${library} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  # A sanitizer's runtime cannot be loaded by a preloaded library.
  target_compile_options(${library} PRIVATE -fno-sanitize=all)
  target_link_options(${library} PRIVATE -fno-sanitize=all)
endforeach()
