add_executable(client-driver driver.cc)
target_link_libraries(client-driver PRIVATE clustermap::client nlohmann_json::nlohmann_json)

add_executable(c-driver c_driver.c)
target_compile_options(c-driver PRIVATE -std=c99 -Wall -Wextra -Wpedantic -Werror)
target_link_libraries(c-driver PRIVATE clustermap::client)
set_target_properties(c-driver PROPERTIES LINKER_LANGUAGE CXX)

add_executable(global-client global_client.cc)
target_link_libraries(global-client PRIVATE clustermap::client)

add_executable(allocation-driver allocation_driver.cc)
target_link_libraries(allocation-driver PRIVATE clustermap::client)

add_executable(first-connection-driver first_connection_driver.cc)
target_link_libraries(first-connection-driver PRIVATE clustermap::client)
set_target_properties(first-connection-driver PROPERTIES ENABLE_EXPORTS ON)

add_executable(exit-handler-client exit_handler_client.c)
target_link_libraries(exit-handler-client PRIVATE clustermap::client)
set_target_properties(exit-handler-client PROPERTIES LINKER_LANGUAGE CXX)

add_executable(forking-client forking_client.cc)
target_link_libraries(forking-client PRIVATE clustermap::client ${CMAKE_DL_LIBS})
set_target_properties(forking-client PROPERTIES ENABLE_EXPORTS ON)

add_executable(exiting-thread-client exiting_thread_client.cc)
target_compile_definitions(exiting-thread-client PRIVATE LIBRARY_FILE="$<TARGET_FILE:clustermap::client>")
target_include_directories(exiting-thread-client PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(exiting-thread-client PRIVATE OpenSSL::Crypto ${CMAKE_DL_LIBS})
set_target_properties(exiting-thread-client PROPERTIES ENABLE_EXPORTS ON)
add_dependencies(exiting-thread-client clustermap::client)

add_executable(fork-handler-client fork_handler_client.c)
target_compile_definitions(fork-handler-client PRIVATE _GNU_SOURCE)
target_link_libraries(fork-handler-client PRIVATE clustermap::client)
set_target_properties(fork-handler-client PROPERTIES LINKER_LANGUAGE CXX)
