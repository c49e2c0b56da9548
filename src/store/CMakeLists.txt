add_clustermap_library(store USES protocol net paxos LINKS PkgConfig::rocksdb absl::btree spdlog::spdlog Threads::Threads)
