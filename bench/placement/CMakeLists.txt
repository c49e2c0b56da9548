add_executable(placement-benchmark main.cc)
target_include_directories(placement-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(placement-benchmark PRIVATE clustermap_balancer clustermap_records nlohmann_json::nlohmann_json)

add_executable(plan-benchmark plans.cc)
target_include_directories(plan-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(plan-benchmark PRIVATE clustermap_balancer clustermap_records nlohmann_json::nlohmann_json)
