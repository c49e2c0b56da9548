// The records that configure the service itself.
#include "base/revocation.h"
#include "map/access.h"
#include "map/racks.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords&, std::string_view key, const fb::Flag& flag, const fb::Flag*) {
  REQUIRE(key == map::make_flag_key(to_view(flag.flag()), to_view(flag.scope())));
  return {};
}

constexpr Route kFlagRoutes[] = {{"/v1/flags", "List flags", kPageParameters, list_all_records<map::kFlagPrefix>}};
constexpr RecordRules<fb::Flag> kFlagRules{
    .prefix = map::kFlagPrefix, .check_record = check_record, .routes = kFlagRoutes};

Status check_record(const HostRecords&, std::string_view key, const fb::Member& member, const fb::Member*) {
  REQUIRE(key == map::make_member_key(member.id()) && member.address()->size() > 0);
  return {};
}

constexpr Route kMemberRoutes[] = {
    {"/v1/members", "List members", kPageParameters, list_all_records<map::kMemberPrefix>}};
constexpr RecordRules<fb::Member> kMemberRules{
    .prefix = map::kMemberPrefix, .check_record = check_record, .routes = kMemberRoutes};

Status check_record(const HostRecords&, std::string_view key, const fb::Relay& relay, const fb::Relay*) {
  REQUIRE(key == map::make_relay_key(to_view(relay.name())) && !map::get_relay_address(relay).empty());
  REQUIRE(to_view(relay.rack()).empty() || relay.address()->size() == 0);
  return {};
}

constexpr Route kRelayRoutes[] = {
    {"/v1/relays", "List standalone relays", kPageParameters, list_all_records<map::kRelayPrefix>}};
constexpr RecordRules<fb::Relay> kRelayRules{
    .prefix = map::kRelayPrefix, .check_record = check_record, .routes = kRelayRoutes};

Status check_record(const HostRecords&, std::string_view key, const fb::Agent& agent, const fb::Agent*) {
  REQUIRE(key == map::make_agent_key(to_view(agent.host())) && agent.public_key()->size() == map::kPublicKeySize);
  return {};
}

constexpr Route kAgentRoutes[] = {
    {"/v1/agents", "List the hosts that may run an agent", kPageParameters, list_all_records<map::kAgentPrefix>}};
constexpr RecordRules<fb::Agent> kAgentRules{
    .prefix = map::kAgentPrefix, .check_record = check_record, .routes = kAgentRoutes};

Status check_record(const HostRecords&, std::string_view key, const fb::Revocation& revocation, const fb::Revocation*) {
  REQUIRE(key == make_revocation_key(to_view(revocation.subject())));
  return {};
}

constexpr Route kRevocationRoutes[] = {
    {"/v1/revocations", "List denied keys and removed nodes", kPageParameters, list_all_records<kRevocationPrefix>}};
constexpr RecordRules<fb::Revocation> kRevocationRules{
    .prefix = kRevocationPrefix, .check_record = check_record, .routes = kRevocationRoutes};

Status check_record(const HostRecords&, std::string_view key, const fb::RequiredFeature& record,
                    const fb::RequiredFeature*) {
  REQUIRE(key.substr(kFeaturePrefix.size()) == to_view(record.feature()));
  REQUIRE(std::ranges::count(kFeatureNames, to_view(record.feature())) == 1);
  return {};
}

constexpr Route kFeatureRoutes[] = {{"/v1/features", "List the features that subscribers must have", kPageParameters,
                                     list_all_records<kFeaturePrefix>}};
constexpr RecordRules<fb::RequiredFeature> kFeatureRules{
    .prefix = kFeaturePrefix, .check_record = check_record, .routes = kFeatureRoutes};

}  // namespace

const RecordKind kFeatureKind = make_record_kind<fb::RequiredFeature, kFeatureRules>();
const RecordKind kFlagKind = make_record_kind<fb::Flag, kFlagRules>();
const RecordKind kMemberKind = make_record_kind<fb::Member, kMemberRules>();
const RecordKind kRelayKind = make_record_kind<fb::Relay, kRelayRules>();
const RecordKind kAgentKind = make_record_kind<fb::Agent, kAgentRules>();
const RecordKind kRevocationKind = make_record_kind<fb::Revocation, kRevocationRules>();

}  // namespace clustermap::module
