#include "map/racks.h"

#include "map/keys.h"

namespace clustermap::map {

std::string_view get_relay_address(const fb::Relay& relay) {
  return to_view(to_view(relay.rack()).empty() ? relay.address() : relay.rack_address());
}

const fb::Relay* find_relay(const RecordReader& records, std::string_view name) {
  return find_decoded<fb::Relay>(records, make_relay_key(name));
}

std::string_view find_relay_rack(const RecordReader& records, std::string_view name) {
  const fb::Relay* relay = name.empty() ? nullptr : find_relay(records, name);
  return relay == nullptr ? std::string_view() : to_view(relay->rack());
}

std::string_view find_daemon_rack(const RecordReader& records, DaemonId id) {
  const auto* daemon = find_decoded<fb::Daemon>(records, make_daemon_key(id));
  return daemon == nullptr ? std::string_view() : to_view(daemon->rack());
}

const fb::Daemon* scan_for_host_daemon(const RecordReader& records, std::string_view host) {
  const fb::Daemon* host_daemon = nullptr;
  records.scan_records(kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    // The search for the name costs a fraction of the record's verification.
    const auto* daemon = value.find(host) == std::string_view::npos ? nullptr : decode_record<fb::Daemon>(value);
    if (daemon == nullptr || to_view(daemon->host()) != host) return true;
    host_daemon = daemon;
    return false;
  });
  return host_daemon;
}

std::string_view find_host_rack(const RecordReader& records, std::string_view host) {
  if (const fb::Daemon* daemon = scan_for_host_daemon(records, host)) return to_view(daemon->rack());
  const auto* agent = find_decoded<fb::Agent>(records, make_agent_key(host));
  return agent == nullptr ? std::string_view() : to_view(agent->rack());
}

std::string_view find_rack_site(const RecordReader& records, std::string_view rack) {
  const auto* record = rack.empty() ? nullptr : find_decoded<fb::Rack>(records, make_rack_key(rack));
  return record == nullptr ? std::string_view() : to_view(record->site());
}

std::string_view find_host_site(const RecordReader& records, std::string_view host) {
  return find_rack_site(records, find_host_rack(records, host));
}

HostSites collect_host_sites(const RecordReader& records) {
  HostSites sites;
  const auto add_host = [&](const auto* record) {
    if (record != nullptr && !sites.contains(to_view(record->host())))
      sites.emplace(to_view(record->host()), find_rack_site(records, to_view(record->rack())));
    return true;
  };
  records.scan_records(kDaemonPrefix, {}, [&](auto, auto value) { return add_host(decode_record<fb::Daemon>(value)); });
  records.scan_records(kAgentPrefix, {}, [&](auto, auto value) { return add_host(decode_record<fb::Agent>(value)); });
  return sites;
}

}  // namespace clustermap::map
