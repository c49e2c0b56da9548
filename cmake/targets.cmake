# Defines the static library clustermap_NAME from every .cc file below the current directory.
# It may link and include only the libraries that it uses, directly or through those.
# USES lists other clustermap libraries by directory name, LINKS lists external targets, SOURCES lists generated files.
# INCLUDES lists further libraries whose headers it reads for their constants, without linking them.
function(add_clustermap_library name)
  cmake_parse_arguments(ARG "" "" "USES;INCLUDES;LINKS;SOURCES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(clustermap_${name} STATIC ${sources} ${ARG_SOURCES})
  target_include_directories(clustermap_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_include_directories(clustermap_${name} SYSTEM PUBLIC ${GENERATED_DIRECTORY})
  target_link_libraries(clustermap_${name} PUBLIC ${ARG_LINKS})

  set(transitive_uses ${ARG_USES})
  foreach(dependency IN LISTS ARG_USES)
    if(NOT TARGET clustermap_${dependency})
      message(FATAL_ERROR "${name} uses ${dependency}, which does not precede it in LIBRARY_ORDER")
    endif()
    target_link_libraries(clustermap_${name} PUBLIC clustermap_${dependency})
    get_target_property(inherited_uses clustermap_${dependency} TRANSITIVE_USES)
    list(APPEND transitive_uses ${inherited_uses})
  endforeach()
  list(REMOVE_DUPLICATES transitive_uses)
  set_target_properties(clustermap_${name} PROPERTIES TRANSITIVE_USES "${transitive_uses}")

  file(GLOB_RECURSE headers CONFIGURE_DEPENDS *.h)
  list(APPEND transitive_uses ${ARG_INCLUDES})
  list(JOIN transitive_uses "," allowed_names)
  add_custom_command(
    OUTPUT includes.checked
    COMMAND ${CMAKE_COMMAND} -D DIRECTORY=${CMAKE_CURRENT_SOURCE_DIR} -D ALLOWED=${name},${allowed_names}
            -P ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake
    COMMAND ${CMAKE_COMMAND} -E touch includes.checked
    DEPENDS ${sources} ${headers}
    VERBATIM)
  target_sources(clustermap_${name} PRIVATE includes.checked)

  list(FILTER transitive_uses INCLUDE REGEX "^(map|module|sandbox)$")
  if(name MATCHES "^(paxos|store|replica)$" AND transitive_uses)
    message(FATAL_ERROR "${name} must not use ${transitive_uses}: quorum may not depend on map code")
  endif()
endfunction()

# Defines the GoogleTest program NAME_test from every .cc file in the current directory, linked to the other arguments.
function(add_clustermap_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources} ${PROJECT_SOURCE_DIR}/tests/enable_invariant_checks.cc)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} clustermap_base GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()

# Adds each directory that matches one of the glob patterns and has a CMakeLists.txt.
function(add_subdirectories)
  foreach(pattern IN LISTS ARGN)
    file(GLOB list_files CONFIGURE_DEPENDS ${pattern}/CMakeLists.txt)
    foreach(list_file IN LISTS list_files)
      cmake_path(GET list_file PARENT_PATH directory)
      add_subdirectory(${directory})
    endforeach()
  endforeach()
endfunction()
