#include "feed/rack_authority.h"

#include <fmt/format.h>

#include "map/racks.h"

namespace clustermap::feed {
namespace {

Status check_relay_quarantine(const RecordReader& records, std::string_view relay_name) {
  return check_quarantine(records, {.kind = Identity::Kind::kRelay, .name = std::string(relay_name)});
}

}  // namespace

Status check_relay_listed(const RecordReader& records, std::string_view relay_name) {
  if (map::find_relay(records, relay_name) != nullptr) return {};
  if (Status status = check_relay_quarantine(records, relay_name); !status) return status;
  return Error{ErrorCode::kUnauthenticated,
               fmt::format("the map does not list relay {:?}; send relay.add", relay_name)};
}

Status check_downstream_rack(const RecordReader& records, std::string_view relay_name, const Identity& downstream) {
  const std::string_view rack = map::find_relay_rack(records, relay_name);
  if (rack.empty()) return relay_name.empty() ? Status() : check_relay_quarantine(records, relay_name);
  // The upstream would drop its boot notice.
  if (downstream.is_daemon() && (kBaselineFeatures & ~downstream.features) != 0) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("{} lacks a feature of release 0.2, so it must use a member or a standalone relay",
                             describe_identity(downstream))};
  }
  if (downstream.is_daemon() && map::find_daemon_rack(records, downstream.daemon_id) == rack) return {};
  if (downstream.kind == Identity::Kind::kAgent && map::find_host_rack(records, downstream.name) == rack) return {};
  return Error{ErrorCode::kUnavailable, fmt::format("relay {} serves only the hosts of rack {}, and not {}", relay_name,
                                                    rack, describe_identity(downstream))};
}

}  // namespace clustermap::feed
