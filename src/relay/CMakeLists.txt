add_clustermap_library(relay USES replica_client client LINKS OpenSSL::Crypto)
