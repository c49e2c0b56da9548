# See code_hash.h.
file(GLOB_RECURSE hashed_sources CONFIGURE_DEPENDS *.cc *.h ../map/*.cc ../map/*.h ../map/*.fbs)
set(source_hash_file ${GENERATED_DIRECTORY}/client/source_hash.inc)
file(MAKE_DIRECTORY ${GENERATED_DIRECTORY}/client)
add_custom_command(
  OUTPUT ${source_hash_file}
  COMMAND cat ${hashed_sources} | sha256sum | sed -E "s/([0-9a-f]+).*/\"\\1\"/" > ${source_hash_file}
  DEPENDS ${hashed_sources}
  VERBATIM)

add_clustermap_library(client USES feed config INCLUDES module LINKS absl::inlined_vector SOURCES ${source_hash_file})

# libclustermap.so exports only the interface in include/clustermap/.
add_library(clustermap_shared SHARED $<TARGET_OBJECTS:clustermap_client>)
add_library(clustermap::client ALIAS clustermap_shared)
set(export_list ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(
  clustermap_shared
  PROPERTIES OUTPUT_NAME clustermap
             EXPORT_NAME client
             VERSION ${PROJECT_VERSION}
             SOVERSION ${PROJECT_VERSION_MAJOR}
             LINK_DEPENDS ${export_list})
target_compile_features(clustermap_shared PUBLIC cxx_std_20)
target_include_directories(clustermap_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                    $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
# A private copy of OpenSSL shares no lock and no thread state with the application's, so a fork() cannot leave the
# library waiting for it. An OSSL_LIB_CTX would not do that; see journal/private-openssl.md. The archives come first.
find_library(OPENSSL_SSL_ARCHIVE libssl.a REQUIRED)
find_library(OPENSSL_CRYPTO_ARCHIVE libcrypto.a REQUIRED)
target_link_libraries(clustermap_shared PRIVATE ${OPENSSL_SSL_ARCHIVE} ${OPENSSL_CRYPTO_ARCHIVE} clustermap_client)
# With nodelete, the destructors of os::get_thread_object() remain mapped after dlclose().
target_link_options(clustermap_shared PRIVATE LINKER:--version-script=${export_list} LINKER:--gc-sections
                    LINKER:-z,nodelete)

include(CMakePackageConfigHelpers)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/clustermap)
set(version_file ${CMAKE_CURRENT_BINARY_DIR}/clustermap-config-version.cmake)
write_basic_package_version_file(${version_file} COMPATIBILITY SameMajorVersion)
install(TARGETS clustermap_shared EXPORT clustermap-config LIBRARY COMPONENT client)
install(EXPORT clustermap-config NAMESPACE clustermap:: DESTINATION ${package_directory} COMPONENT client)
install(FILES ${version_file} DESTINATION ${package_directory} COMPONENT client)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/clustermap TYPE INCLUDE COMPONENT client)

# The file names its prefix relative to itself, so that `cmake --install --prefix` works.
cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
           OUTPUT_VARIABLE prefix_from_pkgconfig)
configure_file(clustermap.pc.in clustermap.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/clustermap.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT client)
