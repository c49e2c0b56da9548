add_clustermap_library(store USES protocol compat net paxos LINKS PkgConfig::rocksdb PkgConfig::xxhash absl::btree absl::flat_hash_map absl::node_hash_map spdlog::spdlog Threads::Threads)
