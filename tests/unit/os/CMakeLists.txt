add_clustermap_test(os clustermap_os)
