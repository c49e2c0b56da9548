add_clustermap_library(balancer USES map INCLUDES module LINKS absl::btree absl::flat_hash_map absl::flat_hash_set absl::function_ref absl::inlined_vector)
