add_clustermap_library(net USES os protocol LINKS Boost::headers PkgConfig::cares OpenSSL::SSL spdlog::spdlog Threads::Threads)
