add_clustermap_library(agent USES client)
