# A program of its own, because it replaces operator new.
add_clustermap_test(allocation clustermap_protocol)
