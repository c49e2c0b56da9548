# The native build, for tests and fuzzing. The program that links it defines the host calls of abi.h.
add_clustermap_library(module USES map LINKS nlohmann_json::nlohmann_json)
