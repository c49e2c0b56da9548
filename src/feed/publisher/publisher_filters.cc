// The methods of Publisher that serve filtered maps; see records/interest.h.
#include <fmt/format.h>

#include "feed/publisher/publisher.h"
#include "map/keys.h"

namespace clustermap::feed {

Status Publisher::set_interest(Downstream& downstream, const pb::SetInterest& request) {
  if (downstream.identity.kind != Identity::Kind::kAgent) {
    return Error{ErrorCode::kForbidden, "only an agent may send set_interest"};
  }
  for (const std::string& name : request.interest().client_names()) {
    if (map::is_valid_name(name)) continue;
    return Error{ErrorCode::kMalformed, fmt::format("set_interest has the invalid client name {:?}",
                                                    std::string_view(name).substr(0, map::kMaxNameBytes + 1))};
  }
  distributor_.remove_from_tier(downstream);
  request.has_interest() ? ranges_.set_filter(downstream, decode_interest(request.interest()))
                         : ranges_.remove_filter(downstream);
  distributor_.add_to_tier(downstream, downstream.tier);
  if (downstream.tier == Downstream::Tier::kStandbys) return {};
  downstream.snapshot.reset();
  downstream.snapshot_hook.unlink();
  set_cursor(downstream, request.epoch(), request.hash());
  distributor_.resume_feed(downstream);
  return {};
}

void Publisher::record_filtered_delta(const pb::EpochDelta& delta) {
  for (const DownstreamId id : ranges_.handle_delta(delta, newest_records_)) {
    Downstream& downstream = *context_.downstreams.at(id);
    if (downstream.tier != Downstream::Tier::kStandbys) distributor_.resume_feed(downstream);
  }
}

}  // namespace clustermap::feed
