add_clustermap_test(client clustermap_client clustermap_store)
target_compile_definitions(client_test PRIVATE TRIAL_PROGRAM="$<TARGET_FILE:clustermap-trial>")
add_dependencies(client_test clustermap-trial)
