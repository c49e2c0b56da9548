#include <algorithm>

#include "map/acting_sets.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords& records, std::string_view key, const fb::ActingGroup& group,
                    const fb::ActingGroup*) {
  REQUIRE(key == map::make_acting_group_key(group.pool_id(), group.first_pg()) && map::is_consistent(group));
  const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(group.pool_id()));
  REQUIRE(pool != nullptr && group.first_pg() + group.sequences()->size() <= pool->pg_count());
  return {};
}

bool is_acting_group_selected(const JsonValue& parameters, std::string_view value) {
  const auto* group = map::decode_record<fb::ActingGroup>(value);
  if (group == nullptr) return true;
  if (flatbuffers::VectorLength(group->daemons()) == 0) return false;
  const JsonValue* id = parameters.find_member("daemon");
  return id == nullptr || std::count(group->daemons()->begin(), group->daemons()->end(), id->number) > 0;
}

Status list_acting_groups(const Query& query) {
  if (!query.parameters.has_member("pool"))
    return list_records(query, map::kActingGroupPrefix, is_acting_group_selected);
  const auto pool = get_pool(query.records, query.parameters.get_text("pool"), "pool");
  RETURN_IF_ERROR(pool);
  return list_records(query, map::make_acting_group_prefix((*pool)->id()), is_acting_group_selected);
}

constexpr Field kActingGroupParameters[] = {
    kLimit,
    kCursor,
    {"pool", kName, "Only this pool", kOptional},
    {"daemon", kDaemonId, "Only the groups that name this daemon", kOptional},
};
constexpr Route kActingGroupRoutes[] = {{"/v1/acting-sets", "List temporary acting sets, in groups of 256 PGs",
                                         kActingGroupParameters, list_acting_groups}};
constexpr RecordRules<fb::ActingGroup> kActingGroupRules{
    .prefix = map::kActingGroupPrefix, .check_record = check_record, .routes = kActingGroupRoutes};

Status check_record(const HostRecords&, std::string_view key, const fb::AliveGroup& group, const fb::AliveGroup*) {
  REQUIRE(key == map::make_alive_group_key(group.first_id()) && group.first_id() % map::kAliveGroupSize == 0);
  REQUIRE(group.epochs()->size() <= map::kAliveGroupSize);
  return {};
}

constexpr RecordRules<fb::AliveGroup> kAliveGroupRules{.prefix = map::kAliveGroupPrefix, .check_record = check_record};

}  // namespace

const RecordKind kActingGroupKind = make_record_kind<fb::ActingGroup, kActingGroupRules>();
const RecordKind kAliveGroupKind = make_record_kind<fb::AliveGroup, kAliveGroupRules>();

}  // namespace clustermap::module
