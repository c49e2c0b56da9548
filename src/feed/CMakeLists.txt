add_clustermap_library(feed USES map protocol net)
