set(agent_sources agent_command.cc log_sink.cc logging.cc service_manager.cc)
add_library(clustermapd_agent STATIC ${agent_sources})
target_compile_definitions(clustermapd_agent PUBLIC CLUSTERMAP_VERSION="${PROJECT_VERSION}")
target_link_libraries(clustermapd_agent PUBLIC clustermap_agent CLI11::CLI11)
add_executable(clustermap-agent agent/main.cc)
target_link_libraries(clustermap-agent PRIVATE clustermapd_agent)
install(TARGETS clustermap-agent)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
list(REMOVE_ITEM sources ${agent_sources})
add_library(clustermapd_objects OBJECT ${sources})
target_link_libraries(clustermapd_objects PUBLIC clustermap_replica clustermap_sandbox clustermap_gateway
                      clustermap_canary clustermap_relay clustermap_controller clustermap_restore
                      clustermapd_agent absl::strings)
# glibc's malloc takes a quarter of a busy gateway's time. AddressSanitizer has its own allocator.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize=address")
  target_link_libraries(clustermapd_agent PUBLIC PkgConfig::jemalloc)
endif()

function(add_server_program name embedded_module)
  add_executable(${name})
  target_link_libraries(${name} PRIVATE clustermapd_objects ${embedded_module})
endfunction()

add_server_program(clustermapd clustermap_embedded_module)
install(TARGETS clustermapd)
add_server_program(clustermapd-faults clustermap_embedded_module_faults)
add_server_program(clustermapd-next clustermap_embedded_module_next)
add_library(clustermapd_native_bugs OBJECT testing/native_bugs.cc)
target_link_libraries(clustermapd_native_bugs PRIVATE clustermap_protocol clustermap_map clustermap_controller clustermap_feed)
# For a function that has no hook.
function(wrap_symbol macro symbol)
  target_compile_definitions(clustermapd_native_bugs PRIVATE ${macro}="${symbol}")
  target_link_options(clustermapd_native_bugs INTERFACE LINKER:--wrap=${symbol})
endfunction()
wrap_symbol(IS_CLIENT_KEY_SYMBOL
            _ZN10clustermap3map13is_client_keyERKNS_12RecordReaderESt17basic_string_viewIcSt11char_traitsIcEES7_S7_)
wrap_symbol(LOCATE_PG_SYMBOL _ZN10clustermap3map9locate_pgERKNS_12RecordReaderENS0_13TopologyViewsERKNS_2fb4PoolEj)
wrap_symbol(UPDATE_DAEMON_SYMBOL _ZN10clustermap6client19TopologyIndexEditor13update_daemonEPKNS_2fb6DaemonES5_)
wrap_symbol(WRITE_INDEX_SYMBOL
            _ZN10clustermap6client19TopologyIndexEditor11write_indexERNS_9RecordSetE)
wrap_symbol(WRITE_CHANGE_SYMBOL
  _ZN10clustermap3map12write_changeERNS0_10JsonWriterERKNS_12RecordReaderESt17basic_string_viewIcSt11char_traitsIcEESt8optionalIS9_E)
wrap_symbol(LIST_EXPIRIES_SYMBOL
  _ZN10clustermap10controller15BlocklistExpiry13list_expiriesB5cxx11ERKNS_12RecordReaderElNSt6chrono10time_pointINS5_3_V212steady_clockENS5_8durationIlSt5ratioILl1ELl1000000000EEEEEE)
wrap_symbol(SCAN_DAEMONS_SYMBOL
            _ZN10clustermap10controller15LivenessTracker12scan_daemonsENSt6chrono8durationIlSt5ratioILl1ELl1000EEEE)
wrap_symbol(AUTHORIZE_IDENTITY_SYMBOL _ZN10clustermap4feed18authorize_identityERKNS_12RecordReaderERKNS0_8IdentityEj)
wrap_symbol(UPDATE_FROM_MAP_SYMBOL _ZN10clustermap4feed14RelayDirectory15update_from_mapERKNS_10EpochStateE)
target_link_libraries(clustermapd-faults PRIVATE clustermapd_native_bugs)
target_link_libraries(clustermapd-next PRIVATE clustermapd_native_bugs)
