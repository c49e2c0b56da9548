add_clustermap_library(net USES protocol LINKS Boost::headers OpenSSL::SSL spdlog::spdlog Threads::Threads)
