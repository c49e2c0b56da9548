add_clustermap_library(records USES base LINKS OpenSSL::Crypto)
