add_clustermap_library(net USES os protocol LINKS Boost::headers OpenSSL::SSL spdlog::spdlog Threads::Threads)
