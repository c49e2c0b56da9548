add_clustermap_library(relay USES canary replica_client client LINKS absl::flat_hash_map absl::inlined_vector OpenSSL::Crypto)
