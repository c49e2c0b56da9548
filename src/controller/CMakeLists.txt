add_clustermap_library(controller USES balancer map replica_client LINKS absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::node_hash_map nlohmann_json::nlohmann_json)
