#include "module/indexes.h"

#include <algorithm>

#include "base/encoding.h"
#include "map/keys.h"
#include "module/errors.h"

namespace clustermap::module {
namespace {

using map::to_view;

std::string make_pool_index_key(std::string_view name) { return concatenate_text("s/i/pool/", name); }

void append_index_keys(std::vector<std::string>& keys, const fb::Daemon& daemon) {
  const std::string id = map::format_key_number(daemon.id());
  const std::string_view host = to_view(daemon.host());
  const std::string_view rack = to_view(daemon.rack());
  keys.push_back(make_host_index_prefix(host) + id);
  keys.push_back((daemon.up() ? make_rack_up_index_prefix(rack) : make_rack_index_prefix(rack)) + id);
  if (is_active(daemon)) {
    keys.push_back(concatenate_text(kActiveIndexPrefix, to_view(daemon.device_class()), "/", rack, "/", host, "/", id));
  }
  for (const map::IpAddress& address : get_ip_addresses(daemon)) {
    keys.push_back(make_address_index_prefix(address) + id);
  }
}

void append_index_keys(std::vector<std::string>& keys, const fb::Pool& pool) {
  keys.push_back(make_pool_index_key(to_view(pool.name())));
}

void append_index_keys(std::vector<std::string>& keys, const fb::Override& entry) {
  const std::string pg = concatenate_text(map::format_key_number(entry.pool_id()), map::format_key_number(entry.pg()));
  for (const DaemonId id : *entry.daemons()) keys.push_back(make_override_index_prefix(id) + pg);
}

void append_index_keys(std::vector<std::string>& keys, const fb::Client& client) {
  if (client.grants() == nullptr) return;
  for (const fb::Grant* grant : *client.grants()) {
    keys.push_back(make_grant_index_prefix(grant->pool_id()).append(to_view(client.name())));
  }
}

template <typename Table>
std::vector<std::string> make_table_index_keys(std::string_view value) {
  std::vector<std::string> keys;
  if (const auto* record = map::decode_record<Table>(value)) append_index_keys(keys, *record);
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

}  // namespace

bool is_active(const fb::Daemon& daemon) { return daemon.is_in() && daemon.weight() > 0; }

std::vector<map::IpAddress> get_ip_addresses(const fb::Daemon& daemon) {
  std::vector<map::IpAddress> addresses;
  if (daemon.addresses() == nullptr) return addresses;
  for (const auto* text : *daemon.addresses()) {
    if (const auto address = map::parse_socket_address(to_view(text))) addresses.push_back(address->ip);
  }
  return addresses;
}

std::string make_host_index_prefix(std::string_view host) { return concatenate_text("s/i/host/", host, "/"); }

std::string make_rack_index_prefix(std::string_view rack) { return concatenate_text("s/i/rack/", rack, "/"); }

std::string make_rack_up_index_prefix(std::string_view rack) { return make_rack_index_prefix(rack) + "up/"; }

std::string make_address_index_prefix(const map::IpAddress& address) {
  const std::string_view bytes(reinterpret_cast<const char*>(address.bytes.data()), address.get_bit_count() / 8);
  return concatenate_text(kAddressIndexPrefix, address.is_ipv6 ? "6/" : "4/", encode_hex(bytes), "/");
}

std::string make_override_index_prefix(DaemonId daemon_id) { return concatenate_text("s/i/override/", daemon_id, "/"); }

std::string make_grant_index_prefix(PoolId pool_id) { return concatenate_text("s/i/grant/", pool_id, "/"); }

std::vector<std::string> make_index_keys(std::string_view key, std::string_view value) {
  if (key.starts_with(map::kDaemonPrefix)) return make_table_index_keys<fb::Daemon>(value);
  if (key.starts_with(map::kClientPrefix)) return make_table_index_keys<fb::Client>(value);
  if (key.starts_with(map::kOverridePrefix)) return make_table_index_keys<fb::Override>(value);
  if (key.starts_with(map::kPoolPrefix)) return make_table_index_keys<fb::Pool>(value);
  return {};
}

void add_to_totals(fb::TotalsT& totals, std::string_view key, std::string_view value, int sign) {
  if (const auto* daemon = key.starts_with(map::kDaemonPrefix) ? map::decode_record<fb::Daemon>(value) : nullptr) {
    totals.daemon_count += sign;
    if (daemon->up()) totals.up_count += sign;
    if (is_active(*daemon)) totals.active_count += sign;
    if (is_active(*daemon) && !daemon->up()) totals.active_down_count += sign;
  } else if (const auto* pool = key.starts_with(map::kPoolPrefix) ? map::decode_record<fb::Pool>(value) : nullptr) {
    totals.pool_count += sign;
    totals.last_pool_id = std::max(totals.last_pool_id, pool->id());
  }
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
  const bool is_index = prefix.starts_with(kIndexPrefix);
  Status status;
  records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    status = is_index ? handler(value, records.find_record(value).value_or("")) : handler(key, value);
    return static_cast<bool>(status);
  });
  return status;
}

}  // namespace clustermap::module
