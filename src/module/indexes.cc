#include "module/indexes.h"

#include <algorithm>

#include "base/encoding.h"
#include "map/access.h"
#include "map/keys.h"
#include "module/errors.h"
#include "module/kinds/record_kind.h"

namespace clustermap::module {
namespace {

constexpr uint32_t fb::TotalsT::* kCounters[] = {&fb::TotalsT::daemon_count, &fb::TotalsT::up_count,
                                                 &fb::TotalsT::active_count, &fb::TotalsT::active_down_count,
                                                 &fb::TotalsT::pool_count,   &fb::TotalsT::reporting_count};

constexpr uint64_t fb::TotalsT::* kSums[] = {&fb::TotalsT::in_weight, &fb::TotalsT::booted_weight,
                                             &fb::TotalsT::up_weight, &fb::TotalsT::excluded_weight,
                                             &fb::TotalsT::pg_copy_count};

}  // namespace

bool is_active(const fb::Daemon& daemon) { return daemon.is_in() && daemon.weight() > 0; }

bool has_same_location(const fb::Daemon& left, const fb::Daemon& right, bool compares_site) {
  return to_view(left.host()) == to_view(right.host()) && to_view(left.rack()) == to_view(right.rack()) &&
         (!compares_site || to_view(left.site()) == to_view(right.site())) &&
         to_view(left.device_class()) == to_view(right.device_class());
}

bool has_same_constraints(const fb::Pool& left, const fb::Pool& right) {
  const auto list_sites = [](const fb::Pool& pool) {
    std::vector<std::string_view> sites(flatbuffers::VectorLength(pool.sites()));
    for (size_t index = 0; index < sites.size(); ++index) sites[index] = to_view(pool.sites()->Get(index));
    return sites;
  };
  return left.failure_domain() == right.failure_domain() && left.copies_per_site() == right.copies_per_site() &&
         list_sites(left) == list_sites(right) && to_view(left.device_class()) == to_view(right.device_class());
}

std::vector<PoolId> subtract_grants(const fb::Client& client, const fb::Client* other) {
  std::vector<PoolId> pool_ids = map::list_client_pools(client);
  if (other == nullptr || pool_ids.empty()) return pool_ids;
  const std::vector<PoolId> other_ids = map::list_client_pools(*other);
  std::vector<PoolId> difference;
  std::ranges::set_difference(pool_ids, other_ids, std::back_inserter(difference));
  return difference;
}

std::vector<map::IpAddress> get_ip_addresses(const fb::Daemon& daemon) {
  std::vector<map::IpAddress> addresses;
  if (daemon.addresses() == nullptr) return addresses;
  for (const auto* text : *daemon.addresses()) {
    const auto address = map::parse_socket_address(to_view(text));
    if (address && std::ranges::count(addresses, address->ip) == 0) addresses.push_back(address->ip);
  }
  return addresses;
}

std::string make_pool_index_key(std::string_view name) { return concatenate_text("s/i/pool/", name); }

std::string make_host_index_prefix(std::string_view host) { return concatenate_text("s/i/host/", host, "/"); }

std::string make_rack_index_prefix(std::string_view rack) { return concatenate_text("s/i/rack/", rack, "/"); }

std::string make_rack_up_index_prefix(std::string_view rack) { return concatenate_text("s/i/up/", rack, "/"); }

std::string make_site_index_prefix(std::string_view site) { return concatenate_text(kSiteIndexPrefix, site, "/"); }

std::string make_scope_index_prefix(std::string_view scope) {
  const std::string_view name = scope.substr(scope.find(':') + 1);
  if (scope.starts_with("site:")) return make_site_index_prefix(name);
  return scope.starts_with("rack:") ? make_rack_index_prefix(name) : make_host_index_prefix(name);
}

std::string make_address_index_prefix(const map::IpAddress& address, std::string_view index_prefix) {
  const std::string_view bytes(reinterpret_cast<const char*>(address.bytes.data()), address.get_bit_count() / 8);
  return concatenate_text(index_prefix, address.is_ipv6 ? "6/" : "4/", encode_hex(bytes), "/");
}

std::string make_old_daemon_index_prefix(FeatureMask features) {
  return concatenate_text(kOldDaemonIndexPrefix, map::format_key_number(features), "/");
}

std::string make_override_index_prefix(DaemonId daemon_id) { return concatenate_text("s/i/override/", daemon_id, "/"); }

Status visit_override_pools(DaemonId daemon_id, const std::function<Status(PoolId, std::string_view)>& handler) {
  const std::string prefix = make_override_index_prefix(daemon_id);
  for (auto key = HostRecords::seek_key(prefix); key;) {
    // The pool id and the PG have the same number of digits.
    const std::string pool_prefix = key->substr(0, (prefix.size() + key->size()) / 2);
    RETURN_IF_ERROR(handler(map::parse_key_number(pool_prefix), pool_prefix));
    key = HostRecords::seek_key(prefix, pool_prefix + static_cast<char>('9' + 1));
  }
  return {};
}

std::string make_grant_index_prefix(PoolId pool_id) { return concatenate_text("s/i/grant/", pool_id, "/"); }

DerivedChange derive_change(std::string_view key, OptionalValue previous_value, OptionalValue value) {
  const RecordKind* kind = find_record_kind(key);
  return kind == nullptr ? DerivedChange() : kind->derive_change(previous_value, value);
}

bool DerivedChange::changes_totals() const {
  const auto is_changed = [this](auto counter) { return totals.*counter != 0; };
  return std::ranges::any_of(kCounters, is_changed) || std::ranges::any_of(kSums, is_changed);
}

void DerivedChange::update_totals(fb::TotalsT& map_totals) const {
  for (const auto counter : kCounters) map_totals.*counter += totals.*counter;
  for (const auto sum : kSums) map_totals.*sum += totals.*sum;
  map_totals.last_pool_id = std::max(map_totals.last_pool_id, totals.last_pool_id);
}

fb::TotalsT read_totals(const RecordReader& records) {
  fb::TotalsT totals;
  if (const auto* record = map::find_decoded<fb::Totals>(records, kTotalsKey)) record->UnPackTo(&totals);
  return totals;
}

const fb::Pool* find_pool(const RecordReader& records, std::string_view name) {
  const auto key = records.find_record(make_pool_index_key(name));
  return key ? map::find_decoded<fb::Pool>(records, *key) : nullptr;
}

Result<const fb::Pool*> get_pool(const RecordReader& records, std::string_view name, std::string_view field) {
  if (const fb::Pool* pool = find_pool(records, name)) return pool;
  return make_error(kNotFound, field, "pool ", name, " does not exist");
}

const fb::Daemon* find_host_daemon(const RecordReader& records, std::string_view host) {
  std::string daemon_key;
  records.scan_records(make_host_index_prefix(host), {}, [&](std::string_view, std::string_view key) {
    daemon_key = key;
    return false;
  });
  return daemon_key.empty() ? nullptr : map::find_decoded<fb::Daemon>(records, daemon_key);
}

Status visit_records(const RecordReader& records, std::string_view prefix, const RecordHandler& handler) {
  const bool is_index = is_index_key(prefix);
  Status status;
  records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    status = is_index ? handler(value, records.find_record(value).value_or("")) : handler(key, value);
    return static_cast<bool>(status);
  });
  return status;
}

}  // namespace clustermap::module
