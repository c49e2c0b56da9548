#include "feed/publisher/host_addresses.h"

#include "map/access.h"
#include "map/keys.h"

namespace clustermap::feed {
namespace {

// After this many writes, a new scan drops the addresses that are no longer published.
constexpr size_t kMaxAddedCount = 100'000;

// The address of a daemon that is down and out may belong to another machine by now.
std::vector<std::string> list_host_addresses(const fb::Daemon* daemon) {
  std::vector<std::string> addresses;
  if (daemon == nullptr || daemon->addresses() == nullptr || (!daemon->up() && !daemon->is_in())) return addresses;
  for (const flatbuffers::String* text : *daemon->addresses()) {
    if (const auto address = map::parse_socket_address(map::to_view(text)))
      addresses.push_back(map::format_ip_address(address->ip));
  }
  return addresses;
}

}  // namespace

Status HostAddresses::check_source_address(const RecordReader& records, const Identity& identity) {
  if (identity.kind != Identity::Kind::kClient) return {};
  const std::string address = map::format_ip_address(identity.address.ip);
  if (address.starts_with("127.") || address == "::1") return {};
  const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(identity.name));
  if (client == nullptr || map::find_instance_location(*client, identity.instance_id) == nullptr) return {};
  if (!daemon_ids_) {
    daemon_ids_.emplace();
    added_count_ = 0;
    records.scan_records(map::kDaemonPrefix, {}, [this](std::string_view, std::string_view value) {
      add_daemon(map::decode_record<fb::Daemon>(value));
      return true;
    });
  }
  const auto entry = daemon_ids_->find(address);
  if (entry == daemon_ids_->end()) return {};
  // Hosts behind one NAT share an address.
  Status status;
  for (const DaemonId id : entry->second) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
    if (std::ranges::count(list_host_addresses(daemon), address) == 0) continue;
    status = check_instance_host(*client, identity, map::to_view(daemon->host()));
    if (status) break;
  }
  return status;
}

void HostAddresses::record_write(const RecordReader& records, std::string_view key) {
  if (!daemon_ids_ || !key.starts_with(map::kDaemonPrefix)) return;
  ++added_count_ > kMaxAddedCount ? clear() : add_daemon(map::find_decoded<fb::Daemon>(records, key));
}

void HostAddresses::add_daemon(const fb::Daemon* daemon) {
  for (std::string& address : list_host_addresses(daemon)) (*daemon_ids_)[std::move(address)].insert(daemon->id());
}

}  // namespace clustermap::feed
