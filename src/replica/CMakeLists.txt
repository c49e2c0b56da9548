add_clustermap_library(replica USES paxos store config worker_client
  LINKS absl::flat_hash_map absl::inlined_vector PkgConfig::xxhash)
