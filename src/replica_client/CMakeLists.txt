add_clustermap_library(replica_client USES config feed)
