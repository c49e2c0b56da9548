# Builds modules: C++ -> WebAssembly -> instrumented WebAssembly -> C -> shared object -> static library.
# The SHA-256 of the WebAssembly is a module's identity, so it depends on neither the build type nor any directory.
find_program(WASM_C_COMPILER clang-19 REQUIRED)
find_program(WASM_CXX_COMPILER clang++-19 REQUIRED)
find_program(WASM2C wasm2c REQUIRED)
find_library(WABT_LIBRARY wabt REQUIRED)

add_executable(instrument_wasm ${PROJECT_SOURCE_DIR}/src/toolchain/instrument.cc)
target_include_directories(instrument_wasm PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(instrument_wasm PRIVATE ${WABT_LIBRARY})
set_target_properties(instrument_wasm PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/wasm)

# The host's /usr/include must stay invisible, so each header-only library gets its own link.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/wasm/include)
foreach(library flatbuffers nlohmann xxhash.h)
  find_path(${library}_PARENT_DIRECTORY ${library} REQUIRED)
  file(CREATE_LINK ${${library}_PARENT_DIRECTORY}/${library} ${PROJECT_BINARY_DIR}/wasm/include/${library} SYMBOLIC)
endforeach()

# Compiles SOURCES with DEFINITIONS into wasm/NAME/, as part of the new target NAME, whose property OBJECTS lists them.
function(add_wasm_objects name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEFINITIONS" ${ARGN})
  list(TRANSFORM ARG_DEFINITIONS PREPEND -D)
  # Address 0 is valid in WebAssembly, so only the sanitizer turns a null dereference into a trap.
  set(flags --target=wasm32-wasi -mcpu=mvp -mbulk-memory -msign-ext -mmutable-globals -std=c++20 -O2
            -fsanitize=null,array-bounds,signed-integer-overflow,shift,return,unreachable
            -fsanitize-minimal-runtime -fno-sanitize-recover=all
            -D_LIBCPP_HARDENING_MODE=_LIBCPP_HARDENING_MODE_FAST -DFLATBUFFERS_LOCALE_INDEPENDENT=0
            -D__FILE__=__FILE_NAME__ -Wno-builtin-macro-redefined
            -I${PROJECT_SOURCE_DIR}/src -I${PROJECT_SOURCE_DIR}/include
            -isystem${PROJECT_SOURCE_DIR}/src/toolchain/include
            -isystem${GENERATED_DIRECTORY} -isystem${PROJECT_BINARY_DIR}/wasm/include)
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/wasm/${name})
  foreach(source IN LISTS ARG_SOURCES)
    cmake_path(GET source FILENAME file_name)
    set(object ${PROJECT_BINARY_DIR}/wasm/${name}/${file_name}.o)
    add_custom_command(
      OUTPUT ${object}
      COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${WASM_CXX_COMPILER} ${flags} ${ARG_DEFINITIONS} -MD -MF ${object}.d
              -c ${source} -o ${object}
      DEPENDS ${source}
      DEPFILE ${object}.d
      # ccache writes relative paths into the DEPFILE, and CMake resolves those against this directory.
      WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
      COMMENT "Compiling ${file_name} to WebAssembly for ${name}")
    list(APPEND objects ${object})
  endforeach()
  add_custom_target(${name} DEPENDS ${objects})
  set_target_properties(${name} PROPERTIES OBJECTS "${objects}")
endfunction()

add_wasm_objects(wasm_runtime SOURCES ${PROJECT_SOURCE_DIR}/src/toolchain/guest_runtime.cc
                                      ${PROJECT_SOURCE_DIR}/src/toolchain/guest_memory.cc)

# Links the add_wasm_objects() targets in the other arguments into wasm/NAME/module.{wasm,so}, and defines the library
# clustermap_embedded_NAME, which implements sandbox/embedded_module.h.
function(add_embedded_module name)
  set(toolchain ${PROJECT_SOURCE_DIR}/src/toolchain)
  set(directory ${PROJECT_BINARY_DIR}/wasm/${name})
  file(MAKE_DIRECTORY ${directory})
  foreach(object_target wasm_runtime ${ARGN})
    get_target_property(target_objects ${object_target} OBJECTS)
    list(APPEND objects ${target_objects})
  endforeach()
  # The 256 KiB stack comes first, so an overflow leaves the memory. The maximum is abi::kMaxMemoryBytes.
  add_custom_command(
    OUTPUT ${directory}/module.wasm
    COMMAND ${WASM_CXX_COMPILER} --target=wasm32-wasi -mexec-model=reactor ${objects} -o linked.wasm
            -Wl,--stack-first,-z,stack-size=262144,--initial-memory=1048576,--max-memory=67108864
            -Wl,--strip-debug
    COMMAND instrument_wasm linked.wasm module.wasm
    DEPENDS ${objects} instrument_wasm
    WORKING_DIRECTORY ${directory})
  add_custom_command(
    OUTPUT ${directory}/module.so
    COMMAND ${WASM2C} module.wasm --module-name guest -o guest.c
    COMMAND ${CMAKE_C_COMPILER_LAUNCHER} ${WASM_C_COMPILER} -O2 -DNDEBUG -fPIC -fvisibility=hidden -fno-plt
            -ffunction-sections -ffp-contract=off -I. -I${PROJECT_SOURCE_DIR}/src -c ${toolchain}/native_module.c
            -o module.o
    COMMAND ${WASM_C_COMPILER} -shared -fuse-ld=lld-19 -Wl,--gc-sections,--no-undefined module.o -lm -o module.so
    DEPENDS ${directory}/module.wasm ${toolchain}/native_module.c ${PROJECT_SOURCE_DIR}/src/sandbox/native_interface.h
    WORKING_DIRECTORY ${directory})
  # One copy of the source per module, so that each can depend on its own embedded files.
  add_custom_command(
    OUTPUT ${directory}/embedded_module.cc
    COMMAND ${CMAKE_COMMAND} -E copy ${toolchain}/embedded_module.cc ${directory}
    DEPENDS ${toolchain}/embedded_module.cc ${directory}/module.so)

  set(library clustermap_embedded_${name})
  add_library(${library} STATIC ${directory}/embedded_module.cc)
  target_include_directories(${library} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_compile_definitions(${library} PRIVATE MODULE_DIRECTORY="${directory}")
  # A compiler cache does not hash the files that the assembler includes.
  set_target_properties(${library} PROPERTIES CXX_COMPILER_LAUNCHER "")
  add_dependencies(${library} wasm_runtime ${ARGN})
endfunction()
