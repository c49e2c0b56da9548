add_clustermap_library(os USES base LINKS fmt::fmt)
