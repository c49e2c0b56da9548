add_clustermap_library(worker_client USES net protocol LINKS spdlog::spdlog)
