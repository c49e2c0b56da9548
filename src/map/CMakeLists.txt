set(records_header ${GENERATED_DIRECTORY}/map/records_generated.h)
add_custom_command(
  OUTPUT ${records_header}
  COMMAND ${FLATC} --cpp --scoped-enums --gen-object-api -o ${GENERATED_DIRECTORY}/map
          ${CMAKE_CURRENT_SOURCE_DIR}/records.fbs
  DEPENDS records.fbs)
add_clustermap_library(map USES base SOURCES ${records_header})
