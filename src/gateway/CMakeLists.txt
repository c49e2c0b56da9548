# Each file in assets/ becomes a C++ raw string literal that a source file includes.
file(GLOB assets CONFIGURE_DEPENDS assets/*)
foreach(asset IN LISTS assets)
  cmake_path(GET asset FILENAME asset_name)
  file(READ ${asset} asset_text)
  file(CONFIGURE OUTPUT ${GENERATED_DIRECTORY}/gateway/${asset_name}.inc CONTENT "R\"asset(@asset_text@)asset\"" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset})
endforeach()

add_clustermap_library(gateway USES balancer feed map replica replica_client restore sandbox INCLUDES module
                       LINKS absl::flat_hash_set absl::strings absl::random_random absl::time Boost::headers
                             nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::prometheus PkgConfig::xxhash
                             spdlog::spdlog)
