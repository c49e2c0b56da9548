add_clustermap_library(balancer USES map LINKS absl::flat_hash_map)
