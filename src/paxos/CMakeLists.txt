pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
add_clustermap_library(paxos USES base protocol LINKS fmt::fmt PkgConfig::xxhash)
