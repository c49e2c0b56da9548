# The build directory has the layout of an installation, with links to the packages' sources.
set(package_directory lib/python3/dist-packages)
set(source_directory ${PROJECT_SOURCE_DIR}/clients/python)
set(launcher ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/clustermapctl)

configure_file(launcher.py ${launcher} COPYONLY)
install(PROGRAMS ${launcher} TYPE BIN)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/${package_directory})
foreach(package clustermap clustermapctl)
  file(CREATE_LINK ${source_directory}/${package} ${PROJECT_BINARY_DIR}/${package_directory}/${package} SYMBOLIC)
  install(DIRECTORY ${source_directory}/${package} DESTINATION ${package_directory} PATTERN __pycache__ EXCLUDE)
endforeach()

add_custom_target(clustermapctl ALL)

function(add_completion_script shell directory name)
  set(script ${CMAKE_CURRENT_BINARY_DIR}/completion.${shell})
  add_custom_command(OUTPUT ${script} COMMAND ${launcher} completion ${shell} > ${script}
                     DEPENDS ${source_directory}/clustermapctl/completion.py)
  target_sources(clustermapctl PRIVATE ${script})
  install(FILES ${script} DESTINATION ${CMAKE_INSTALL_DATADIR}/${directory} RENAME ${name})
endfunction()

add_completion_script(bash bash-completion/completions clustermapctl)
add_completion_script(zsh zsh/vendor-completions _clustermapctl)
add_completion_script(fish fish/vendor_completions.d clustermapctl.fish)
