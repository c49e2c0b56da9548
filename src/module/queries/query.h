#pragma once

#include <span>

#include "map/record_json.h"
#include "module/host_records.h"
#include "module/indexes.h"
#include "module/schema.h"

// Each route is defined next to its handler.
namespace clustermap::module {

struct Query {
  const HostRecords& records;
  const JsonValue& parameters;  // Validated and normalized like the fields of a command.
  map::JsonWriter& writer;      // Inside the response object.
};

struct Route {
  // If this ends with '/', the rest of a request's path is the value of the first parameter.
  std::string_view path;
  Documentation summary;
  std::span<const Field> parameters;
  Status (*answer_query)(const Query&);
  // For a route of no RecordKind: the schema of its response in tools/api/gateway.json. Empty if only the gateway
  // calls the route.
  Documentation response_schema = {};
};

extern const Route kPlacementRoute, kTopologyRoute, kHealthRoute;

// The routes of no RecordKind.
inline constexpr const Route* kComputedRoutes[] = {&kPlacementRoute, &kTopologyRoute, &kHealthRoute};

}  // namespace clustermap::module
