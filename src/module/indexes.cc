#include "module/indexes.h"

#include <algorithm>

#include "base/encoding.h"
#include "map/keys.h"
#include "module/capacity.h"
#include "module/errors.h"
#include "module/spelling.h"

namespace clustermap::module {
namespace {

using map::to_view;

constexpr uint32_t fb::TotalsT::* kCounters[] = {&fb::TotalsT::daemon_count, &fb::TotalsT::up_count,
                                                 &fb::TotalsT::active_count, &fb::TotalsT::active_down_count,
                                                 &fb::TotalsT::pool_count};

constexpr uint64_t fb::TotalsT::* kWeightSums[] = {&fb::TotalsT::in_weight, &fb::TotalsT::booted_weight,
                                                   &fb::TotalsT::up_weight, &fb::TotalsT::withdrawn_weight};

std::string make_pool_index_key(std::string_view name) { return concatenate_text("s/i/pool/", name); }

bool has_same_addresses(const fb::Daemon& left, const fb::Daemon& right) {
  const size_t count = flatbuffers::VectorLength(left.addresses());
  if (count != flatbuffers::VectorLength(right.addresses())) return false;
  for (size_t index = 0; index < count; ++index) {
    if (to_view(left.addresses()->Get(index)) != to_view(right.addresses()->Get(index))) return false;
  }
  return true;
}

// Each overload appends the index keys of a record, and may omit those that `other`, if it is not null, has too.

void append_index_keys(std::vector<std::string>& keys, const fb::Daemon& daemon, const fb::Daemon* other) {
  const std::string id = map::format_key_number(daemon.id());
  const std::string_view host = to_view(daemon.host());
  const std::string_view rack = to_view(daemon.rack());
  const bool needs_all = other == nullptr || !has_same_location(daemon, *other);
  if (needs_all) {
    keys.push_back(make_host_index_prefix(host) + id);
    keys.push_back(make_rack_index_prefix(rack) + id);
  }
  if (daemon.up() && (needs_all || !other->up())) keys.push_back(make_rack_up_index_prefix(rack) + id);
  if (is_active(daemon) && (needs_all || !is_active(*other))) {
    keys.push_back(concatenate_text(kActiveIndexPrefix, to_view(daemon.device_class()), "/", rack, "/", host, "/", id));
  }
  if (other == nullptr || get_nominal_weight(daemon) != get_nominal_weight(*other)) {
    keys.push_back(make_weight_index_key(daemon));
  }
  if (needs_all) append_spelling_keys(keys, daemon, other);
  if (!needs_all && has_same_addresses(daemon, *other)) return;
  for (const map::IpAddress& address : get_ip_addresses(daemon)) {
    keys.push_back(make_address_index_prefix(address) + id);
  }
}

void append_index_keys(std::vector<std::string>& keys, const fb::Pool& pool, const fb::Pool* other) {
  const std::string_view name = to_view(pool.name());
  if (other == nullptr || to_view(other->name()) != name) keys.push_back(make_pool_index_key(name));
}

void append_index_keys(std::vector<std::string>& keys, const fb::Override& entry, const fb::Override*) {
  const std::string pg = concatenate_text(map::format_key_number(entry.pool_id()), map::format_key_number(entry.pg()));
  for (const DaemonId id : *entry.daemons()) keys.push_back(make_override_index_prefix(id) + pg);
}

void append_index_keys(std::vector<std::string>& keys, const fb::Client& client, const fb::Client* other) {
  for (const PoolId pool_id : subtract_grants(client, other)) {
    keys.push_back(make_grant_index_prefix(pool_id).append(to_view(client.name())));
  }
#ifdef CLUSTERMAP_NEXT
  keys.push_back(concatenate_text(kNextIndexPrefix, to_view(client.name())));
#endif
}

void append_index_keys(std::vector<std::string>& keys, const fb::DaemonSource& source, const fb::DaemonSource*) {
  const auto address = map::parse_ip_address(to_view(source.address()));
  if (address) keys.push_back(make_address_index_prefix(*address, kSourceIndexPrefix) + to_text(source.id()));
}

void add_to_totals(fb::TotalsT& totals, const fb::Daemon& daemon, int sign) {
  add_weights(totals, daemon, sign);
  totals.daemon_count += sign;
  if (daemon.up()) totals.up_count += sign;
  if (is_active(daemon)) totals.active_count += sign;
  if (is_active(daemon) && !daemon.up()) totals.active_down_count += sign;
}

void add_to_totals(fb::TotalsT& totals, const fb::Pool& pool, int sign) {
  totals.pool_count += sign;
  totals.last_pool_id = pool.id();
}

// No other record is counted.
void add_to_totals(fb::TotalsT&, const auto&, int) {}

template <typename Table>
DerivedChange derive_table_change(OptionalValue previous_value, OptionalValue value) {
  const Table* previous = previous_value ? map::decode_record<Table>(*previous_value) : nullptr;
  const Table* current = value ? map::decode_record<Table>(*value) : nullptr;
  DerivedChange change;
  if (previous != nullptr) {
    append_index_keys(change.removed_keys, *previous, current);
    add_to_totals(change.totals, *previous, -1);
  }
  if (current != nullptr) {
    append_index_keys(change.added_keys, *current, previous);
    add_to_totals(change.totals, *current, 1);
  }
  return change;
}

}  // namespace

bool is_active(const fb::Daemon& daemon) { return daemon.is_in() && daemon.weight() > 0; }

bool has_same_location(const fb::Daemon& left, const fb::Daemon& right) {
  return to_view(left.host()) == to_view(right.host()) && to_view(left.rack()) == to_view(right.rack()) &&
         to_view(left.device_class()) == to_view(right.device_class());
}

std::vector<PoolId> subtract_grants(const fb::Client& client, const fb::Client* other) {
  std::vector<PoolId> pool_ids;
  if (client.grants() == nullptr) return pool_ids;
  const size_t other_count = other == nullptr ? 0 : flatbuffers::VectorLength(other->grants());
  size_t index = 0;
  for (const fb::Grant* grant : *client.grants()) {
    const PoolId pool_id = grant->pool_id();
    while (index < other_count && other->grants()->Get(index)->pool_id() < pool_id) ++index;
    if (index == other_count || other->grants()->Get(index)->pool_id() != pool_id) pool_ids.push_back(pool_id);
  }
  return pool_ids;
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

std::string make_host_index_prefix(std::string_view host) { return concatenate_text("s/i/host/", host, "/"); }

std::string make_rack_index_prefix(std::string_view rack) { return concatenate_text("s/i/rack/", rack, "/"); }

std::string make_rack_up_index_prefix(std::string_view rack) { return concatenate_text("s/i/up/", rack, "/"); }

std::string make_address_index_prefix(const map::IpAddress& address, std::string_view index_prefix) {
  const std::string_view bytes(reinterpret_cast<const char*>(address.bytes.data()), address.get_bit_count() / 8);
  return concatenate_text(index_prefix, address.is_ipv6 ? "6/" : "4/", encode_hex(bytes), "/");
}

std::string make_override_index_prefix(DaemonId daemon_id) { return concatenate_text("s/i/override/", daemon_id, "/"); }

std::string make_grant_index_prefix(PoolId pool_id) { return concatenate_text("s/i/grant/", pool_id, "/"); }

DerivedChange derive_change(std::string_view key, OptionalValue previous_value, OptionalValue value) {
  if (key.starts_with(map::kDaemonPrefix)) return derive_table_change<fb::Daemon>(previous_value, value);
  if (key.starts_with(map::kClientPrefix)) return derive_table_change<fb::Client>(previous_value, value);
  if (key.starts_with(map::kOverridePrefix)) return derive_table_change<fb::Override>(previous_value, value);
  if (key.starts_with(map::kPoolPrefix)) return derive_table_change<fb::Pool>(previous_value, value);
  if (key.starts_with(map::kDaemonSourcePrefix)) return derive_table_change<fb::DaemonSource>(previous_value, value);
  return {};
}

bool DerivedChange::changes_totals() const {
  const auto is_changed = [this](auto counter) { return totals.*counter != 0; };
  return std::ranges::any_of(kCounters, is_changed) || std::ranges::any_of(kWeightSums, is_changed);
}

void DerivedChange::update_totals(fb::TotalsT& map_totals) const {
  for (const auto counter : kCounters) map_totals.*counter += totals.*counter;
  for (const auto sum : kWeightSums) map_totals.*sum += totals.*sum;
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
  const bool is_index = prefix.starts_with(kIndexPrefix) || prefix.starts_with(kAddedIndexPrefix);
  Status status;
  records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    status = is_index ? handler(value, records.find_record(value).value_or("")) : handler(key, value);
    return static_cast<bool>(status);
  });
  return status;
}

}  // namespace clustermap::module
