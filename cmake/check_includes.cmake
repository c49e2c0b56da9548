# Usage: cmake -D DIRECTORY=src/NAME -D "ALLOWED=NAME,base,..." -P check_includes.cmake
# Fails if a file below DIRECTORY includes a header of a library that ALLOWED does not list.
cmake_minimum_required(VERSION 3.25)
string(REPLACE "," ";" allowed_names "clustermap,${ALLOWED}")
file(GLOB_RECURSE files ${DIRECTORY}/*.cc ${DIRECTORY}/*.h)
foreach(file IN LISTS files)
  file(STRINGS ${file} lines REGEX "^#include \"[^/]+/")
  foreach(line IN LISTS lines)
    string(REGEX REPLACE "^#include \"([^/]+)/.*" "\\1" name "${line}")
    if(NOT name IN_LIST allowed_names)
      message(SEND_ERROR "${file} has ${line}, but its library does not use ${name}")
    endif()
  endforeach()
endforeach()
