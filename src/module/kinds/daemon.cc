#include "map/access.h"
#include "map/placement.h"
#include "map/racks.h"
#include "module/attributes.h"
#include "module/capacity.h"
#include "module/invariants.h"
#include "module/kinds/record_kind.h"
#include "module/queries/daemons.h"
#include "module/queries/lists.h"
#include "module/queries/pg_count.h"
#include "module/spelling.h"

namespace clustermap::module {
namespace {

// A pool of one replica in any device class. The host runs this initializer once, not per invocation.
const std::string kSamplePool = [] {
  fb::PoolT pool;
  pool.pg_count = 1;
  pool.size = 1;
  return map::encode_record(pool);
}();

Status sample_daemon_placement(const fb::Daemon& daemon) {
  map::Topology topology;
  topology.add_daemon(daemon);
  const auto daemons = map::select_daemons(topology, *flatbuffers::GetRoot<fb::Pool>(kSamplePool.data()), 0);
  RETURN_IF_ERROR(daemons);
  REQUIRE(daemons->empty() != is_active(daemon));
  return {};
}

Status check_record(const HostRecords& records, std::string_view key, const fb::Daemon& daemon,
                    const fb::Daemon* previous) {
  const std::string_view host = to_view(daemon.host());
  const std::string_view rack = to_view(daemon.rack());
  const std::string_view device_class = to_view(daemon.device_class());
  const size_t public_key_size = to_view(daemon.public_key()).size();
  REQUIRE(key == map::make_daemon_key(daemon.id()));
  REQUIRE(daemon.weight() <= kMaxWeightTib * kWeightUnitsPerTib);
  REQUIRE(public_key_size == map::kPublicKeySize || (public_key_size == 0 && !daemon.up()));
  REQUIRE(!daemon.up() || flatbuffers::VectorLength(daemon.addresses()) > 0);
  RETURN_IF_ERROR(sample_daemon_placement(daemon));
  if (previous != nullptr && has_same_location(daemon, *previous)) return {};
  REQUIRE(map::is_valid_name(host) && map::is_valid_name(rack) &&
          (device_class.empty() || map::is_valid_name(device_class)));
  const fb::Daemon* host_daemon = find_host_daemon(records, host);
  REQUIRE(host_daemon != nullptr && to_view(host_daemon->rack()) == rack);
  REQUIRE(to_view(daemon.site()) == map::find_rack_site(records, rack));
  // No reader needs an override to obey a rule about sites.
  if (previous == nullptr || has_same_location(daemon, *previous, /*compares_site=*/false)) return {};
  return visit_override_pools(
      daemon.id(), [&](PoolId pool_id, std::string_view prefix) { return check_overrides(records, pool_id, prefix); });
}

Status check_deletion(const HostRecords& records, const fb::Daemon& daemon) {
  REQUIRE(!records.seek_key(make_override_index_prefix(daemon.id())));
  REQUIRE(!records.seek_key(map::make_attribute_key(make_daemon_scope(daemon.id()))));
  return {};
}

bool has_same_addresses(const fb::Daemon& left, const fb::Daemon& right) {
  const size_t count = flatbuffers::VectorLength(left.addresses());
  if (count != flatbuffers::VectorLength(right.addresses())) return false;
  for (size_t index = 0; index < count; ++index) {
    if (to_view(left.addresses()->Get(index)) != to_view(right.addresses()->Get(index))) return false;
  }
  return true;
}

void append_index_keys(std::vector<std::string>& keys, const fb::Daemon& daemon, const fb::Daemon* other) {
  const std::string id = map::format_key_number(daemon.id());
  const std::string_view host = to_view(daemon.host());
  const std::string_view rack = to_view(daemon.rack());
  const std::string_view site = to_view(daemon.site());
  const bool needs_all = other == nullptr || !has_same_location(daemon, *other, /*compares_site=*/false);
  const bool has_moved = needs_all || site != to_view(other->site());
  if (has_moved && !site.empty()) keys.push_back(make_site_index_prefix(site) + id);
  if (needs_all) {
    keys.push_back(make_host_index_prefix(host) + id);
    keys.push_back(make_rack_index_prefix(rack) + id);
  }
  if (daemon.up() && (needs_all || !other->up())) keys.push_back(make_rack_up_index_prefix(rack) + id);
  if (const FeatureMask features = daemon.features() & kSupportedFeatures;
      daemon.up() && features != kSupportedFeatures &&
      (other == nullptr || !other->up() || other->features() != daemon.features())) {
    keys.push_back(make_old_daemon_index_prefix(features) + id);
  }
  if (is_active(daemon) && (has_moved || !is_active(*other))) {
    keys.push_back(
        concatenate_text(kActiveIndexPrefix, to_view(daemon.device_class()), "/", site, "/", rack, "/", host, "/", id));
  }
  if (other == nullptr || get_nominal_weight(daemon) != get_nominal_weight(*other)) {
    keys.push_back(make_weight_index_key(daemon));
  }
  if (has_moved) append_spelling_keys(keys, daemon, other);
  if (!needs_all && has_same_addresses(daemon, *other)) return;
  for (const map::IpAddress& address : get_ip_addresses(daemon)) {
    keys.push_back(make_address_index_prefix(address) + id);
  }
}

void add_to_totals(fb::TotalsT& totals, const fb::Daemon& daemon, int sign) {
  add_weights(totals, daemon, sign);
  totals.daemon_count += sign;
  if (daemon.up()) totals.up_count += sign;
  if (daemon.fullness() != fb::Fullness::Unreported) totals.reporting_count += sign;
  if (is_active(daemon)) totals.active_count += sign;
  if (is_active(daemon) && !daemon.up()) totals.active_down_count += sign;
}

Status read_daemon(const Query& query) {
  const std::string key = map::make_daemon_key(query.parameters.get_number("id"));
  map::ItemDetails details;
  const auto* daemon = map::find_decoded<fb::Daemon>(query.records, key);
  if (daemon != nullptr && query.parameters.get_number("count_pgs", 1) != 0)
    details.pg_count = count_daemon_pgs(query.records, *daemon);
  return read_record(query, key, "daemon", "id", details);
}

constexpr Field kDaemonParameters[] = {
    kLimit,
    kCursor,
    {"host", kName, "Only this host", kOptional},
    {"rack", kName, "Only this rack", kOptional},
    {"site", kName, "Only this site", kOptional},
    {"device_class", kName, "Only this device class", kOptional},
    {"up", kBoolean, "Only daemons that are up, or down", kOptional},
    {"in", kBoolean, "Only daemons that are in, or out", kOptional},
};
constexpr Field kIdParameters[] = {
    {"id", kDaemonId, "The daemon id"},
    {"count_pgs", kBoolean, "`false` omits `pg_count`, which takes time in proportion to the map's PGs", kOptional}};
constexpr Route kDaemonRoutes[] = {
    {"/v1/daemons", "List daemons", kDaemonParameters, list_daemons},
    {"/v1/daemons/", "Show a daemon", kIdParameters, read_daemon},
};
constexpr RecordRules<fb::Daemon> kDaemonRules{.prefix = map::kDaemonPrefix,
                                               .check_record = check_record,
                                               .check_deletion = check_deletion,
                                               .append_index_keys = append_index_keys,
                                               .add_to_totals = add_to_totals,
                                               .routes = kDaemonRoutes};

Status check_record(const HostRecords&, std::string_view key, const fb::DaemonSource& source, const fb::DaemonSource*) {
  REQUIRE(key == map::make_daemon_source_key(source.id()) && map::parse_ip_address(to_view(source.address())));
  return {};
}

void append_index_keys(std::vector<std::string>& keys, const fb::DaemonSource& source, const fb::DaemonSource*) {
  const auto address = map::parse_ip_address(to_view(source.address()));
  if (address) keys.push_back(make_address_index_prefix(*address, kSourceIndexPrefix) + to_text(source.id()));
}

constexpr RecordRules<fb::DaemonSource> kDaemonSourceRules{
    .prefix = map::kDaemonSourcePrefix, .check_record = check_record, .append_index_keys = append_index_keys};

Status check_record(const HostRecords&, std::string_view key, const fb::Rack& rack, const fb::Rack*) {
  REQUIRE(key == map::make_rack_key(to_view(rack.name())) && map::is_valid_name(to_view(rack.site())));
  return {};
}

constexpr Route kRackRoutes[] = {
    {"/v1/racks", "List the racks that are in a site", kPageParameters, list_all_records<map::kRackPrefix>}};
constexpr RecordRules<fb::Rack> kRackRules{
    .prefix = map::kRackPrefix, .check_record = check_record, .routes = kRackRoutes};

}  // namespace

const RecordKind kRackKind = make_record_kind<fb::Rack, kRackRules>();
const RecordKind kDaemonKind = make_record_kind<fb::Daemon, kDaemonRules>();
const RecordKind kDaemonSourceKind = make_record_kind<fb::DaemonSource, kDaemonSourceRules>();

}  // namespace clustermap::module
