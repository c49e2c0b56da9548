add_clustermap_library(restore USES map protocol INCLUDES module)
