add_clustermap_library(records USES base os LINKS OpenSSL::Crypto fmt::fmt)
