pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
add_executable(delayed_disk delayed_disk.cc)
target_link_libraries(delayed_disk PRIVATE PkgConfig::fuse)
set_target_properties(delayed_disk PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin)
