add_clustermap_library(relay USES map replica_client LINKS Boost::headers spdlog::spdlog OpenSSL::Crypto)
