add_clustermap_library(relay USES canary replica_client client LINKS OpenSSL::Crypto)
