#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords&, std::string_view key, const fb::LocationFence& fence,
                    const fb::LocationFence*) {
  const std::string_view scope = to_view(fence.scope());
  REQUIRE(key == map::make_location_fence_key(scope));
  REQUIRE((scope.starts_with("host:") || scope.starts_with("site:")) &&
          map::is_valid_name(scope.substr(scope.find(':') + 1)));
  return {};
}

constexpr Route kLocationFenceRoutes[] = {{"/v1/location-fences", "List the fences of hosts and sites", kPageParameters,
                                           list_all_records<map::kLocationFencePrefix>}};
constexpr RecordRules<fb::LocationFence> kLocationFenceRules{
    .prefix = map::kLocationFencePrefix, .check_record = check_record, .routes = kLocationFenceRoutes};

}  // namespace

const RecordKind kLocationFenceKind = make_record_kind<fb::LocationFence, kLocationFenceRules>();

}  // namespace clustermap::module
