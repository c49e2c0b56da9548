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
  std::span<const Field> parameters;
  Status (*answer_query)(const Query&);
};

extern const Route kDaemonList, kDaemonItem, kPoolList, kPoolItem, kClientList, kClientItem, kBlocklistList,
    kOverrideList, kFlagList, kTokenList, kRelayList, kMemberList, kAgentList, kRevocationList;
extern const Route kPlacementRoute, kTopologyRoute, kHealthRoute;

// Parameters are text. These validators convert them first.
void convert_to_integer(JsonValue& value);
template <uint64_t kMinimum, uint64_t kMaximum>
Status validate_decimal(JsonValue& value) {
  convert_to_integer(value);
  return validate_range(value, kMinimum, kMaximum);
}

}  // namespace clustermap::module
