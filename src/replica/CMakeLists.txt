add_clustermap_library(replica USES paxos store config LINKS $<TARGET_NAME_IF_EXISTS:clustermap_worker_client> absl::flat_hash_map absl::inlined_vector)
