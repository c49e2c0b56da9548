add_clustermap_library(compat USES protocol LINKS spdlog::spdlog)
