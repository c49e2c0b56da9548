add_clustermap_library(canary USES replica_client client)
