set_source_files_properties(release.cc PROPERTIES COMPILE_DEFINITIONS CLUSTERMAP_VERSION="${PROJECT_VERSION}")
add_clustermap_library(feed USES map protocol net LINKS Boost::headers PkgConfig::xxhash spdlog::spdlog)
