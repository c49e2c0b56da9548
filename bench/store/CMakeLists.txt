pkg_check_modules(lmdb REQUIRED IMPORTED_TARGET lmdb)
add_executable(store-benchmark main.cc)
target_include_directories(store-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(store-benchmark PRIVATE clustermap_records PkgConfig::lmdb)
