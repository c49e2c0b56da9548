add_clustermap_library(controller USES map replica_client LINKS nlohmann_json::nlohmann_json)
