add_clustermap_library(feed USES map protocol net LINKS Boost::headers PkgConfig::xxhash spdlog::spdlog)
