#include "gateway/queries/fence_coverage.h"

#include "map/access.h"
#include "map/keys.h"
#include "map/racks.h"

namespace clustermap::gateway {
namespace {

using map::to_view;

template <typename Table>
void visit_tables(const RecordReader& records, std::string_view prefix, const auto& visitor) {
  records.scan_records(prefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* record = map::decode_record<Table>(value)) visitor(*record);
    return true;
  });
}

// `text` may have a port. Returns an empty string for a loopback address, which names no host.
std::string format_host_address(std::string_view text) {
  const auto socket_address = map::parse_socket_address(text);
  const auto address = socket_address ? socket_address->ip : map::parse_ip_address(text);
  std::string formatted = address ? map::format_ip_address(*address) : "";
  return formatted.starts_with("127.") || formatted == "::1" ? "" : formatted;
}

}  // namespace

FenceCoverage::FenceCoverage(RecordSet records, std::string scope)
    : records_(std::move(records)),
      scope_(std::move(scope)),
      is_site_(scope_.starts_with("site:")),
      name_(scope_.substr(scope_.find(':') + 1)) {
  const auto* fence = map::find_decoded<fb::LocationFence>(records_, map::make_location_fence_key(scope_));
  max_assignment_version_ = fence == nullptr ? UINT64_MAX : fence->max_assignment_version();
  scan_hosts();
  is_scope_known_ = !hosts_.empty();
  if (!is_site_) hosts_.insert(name_);
  visit_tables<fb::Client>(records_, map::kClientPrefix, [this](const fb::Client& client) { check_client(client); });
}

void FenceCoverage::scan_hosts() {
  // A host with daemons is in their rack, whatever its agent's record says.
  std::map<std::string_view, std::string_view> sites_by_host;
  const auto is_in_scope = [&](std::string_view host, std::string_view rack) {
    const std::string_view site = sites_by_host.try_emplace(host, map::find_rack_site(records_, rack)).first->second;
    const bool is_selected = (is_site_ ? site : host) == name_;
    if (is_selected) hosts_.emplace(host);
    if (!is_selected && is_site_ && !site.empty()) hosts_in_other_sites_.emplace(host);
    return is_selected;
  };
  visit_tables<fb::Daemon>(records_, map::kDaemonPrefix, [&](const fb::Daemon& daemon) {
    if (!is_in_scope(to_view(daemon.host()), to_view(daemon.rack())) || daemon.addresses() == nullptr) return;
    for (const flatbuffers::String* address : *daemon.addresses())
      add_address(to_view(daemon.host()), to_view(address));
  });
  visit_tables<fb::Agent>(records_, map::kAgentPrefix, [&](const fb::Agent& agent) {
    if (is_in_scope(to_view(agent.host()), to_view(agent.rack()))) agent_hosts_.emplace(to_view(agent.host()));
  });
}

void FenceCoverage::add_address(std::string_view host, std::string_view address) {
  if (std::string formatted = format_host_address(address); !formatted.empty())
    hosts_by_address_.emplace(std::move(formatted), host);
}

void FenceCoverage::check_client(const fb::Client& client) {
  bool is_located = client.is_assigned();
  for (size_t index = 0; index < flatbuffers::VectorLength(client.instance_ids()); ++index) {
    is_located &= check_instance(client, to_view(client.instance_ids()->Get(index)));
  }
  if (is_located || !map::has_write_access(client)) return;
  if (++unlocated_count_ <= kMaxListedCount) unlocated_clients_.emplace_back(to_view(client.name()));
}

bool FenceCoverage::check_instance(const fb::Client& client, std::string_view instance_id) {
  const fb::InstanceLocation* location = map::find_instance_location(client, instance_id);
  if (location == nullptr) return !is_admitted(client, instance_id);
  const std::string_view host = to_view(location->host());
  const bool precedes_fence = location->version() <= max_assignment_version_;
  if ((is_site_ ? to_view(location->site()) : host) == name_) {
    is_scope_known_ = true;
    fenced_count_ += precedes_fence ? 1 : 0;
    return true;
  }
  if (!is_site_ || !precedes_fence) return true;
  if (hosts_.contains(host)) {
    if (is_admitted(client, instance_id))
      unfenced_instances_.insert({client.name()->str(), std::string(instance_id), std::string(host)});
    return true;
  }
  // The site in the location proves nothing, because the host may have moved here before it lost its rack.
  return hosts_in_other_sites_.contains(host) || !is_admitted(client, instance_id);
}

bool FenceCoverage::is_admitted(const fb::Client& client, std::string_view instance_id) const {
  return map::admits_instance(client, instance_id) && map::find_location_fence(records_, client, instance_id).empty() &&
         !map::is_instance_blocklisted(records_, to_view(client.name()), instance_id);
}

pb::RelayQuery::SessionOrigins FenceCoverage::get_origins() const {
  pb::RelayQuery::SessionOrigins origins;
  for (const std::string& host : agent_hosts_) origins.add_hosts(host);
  for (const auto& [address, host] : hosts_by_address_) origins.add_addresses(address);
  return origins;
}

void FenceCoverage::add_session(const pb::RelayAnswer::Session& session) {
  std::string host = session.agent_host();
  if (host.empty()) {
    const auto entry = hosts_by_address_.find(format_host_address(session.address()));
    if (entry != hosts_by_address_.end()) host = entry->second;
  }
  const auto* client = map::find_decoded<fb::Client>(records_, map::make_client_key(session.client_name()));
  if (!hosts_.contains(host) || client == nullptr || !is_admitted(*client, session.instance_id())) return;
  const fb::InstanceLocation* location = map::find_instance_location(*client, session.instance_id());
  const bool is_new_there = location != nullptr && location->version() > max_assignment_version_ &&
                            hosts_.contains(to_view(location->host()));
  if (!is_new_there) unfenced_instances_.insert({session.client_name(), session.instance_id(), std::move(host)});
}

}  // namespace clustermap::gateway
