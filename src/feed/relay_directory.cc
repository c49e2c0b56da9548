#include "feed/relay_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/revocation.h"
#include "feed/name_hash.h"
#include "map/keys.h"
#include "map/racks.h"

namespace clustermap::feed {
namespace {

constexpr size_t kMaxGreetingRelays = 64;

// Calls `visitor` with each well-formed relay.
void visit_relays(const RecordReader& records, const auto& visitor) {
  records.scan_records(map::kRelayPrefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* relay = map::decode_record<fb::Relay>(value)) visitor(*relay);
    return true;
  });
}

// An empty `rack` selects the standalone relays.
std::vector<net::Endpoint> list_relays(const RecordReader& records, std::string_view rack) {
  std::vector<net::Endpoint> endpoints;
  visit_relays(records, [&](const fb::Relay& relay) {
    if (map::to_view(relay.rack()) != rack) return;
    if (auto endpoint = net::parse_endpoint(map::get_relay_address(relay))) endpoints.push_back(*std::move(endpoint));
  });
  return endpoints;
}

std::vector<net::Endpoint> rank_endpoints(const std::vector<net::Endpoint>& endpoints, uint64_t seed) {
  std::multimap<size_t, const net::Endpoint*> ranks;
  for (const net::Endpoint& endpoint : endpoints) {
    ranks.emplace(std::hash<std::string>()(fmt::format("{} {}", net::format_endpoint(endpoint), seed)), &endpoint);
  }
  std::vector<net::Endpoint> ranked;
  ranked.reserve(endpoints.size());
  for (const auto& [rank, endpoint] : ranks) ranked.push_back(*endpoint);
  return ranked;
}

}  // namespace

const net::Endpoint& RelayOrder::get_endpoint(size_t index) const {
  if (index % get_period() < rack_relays_.size()) return rack_relays_[index % get_period()];
  index -= (index / get_period() + 1) * rack_relays_.size();
  if (standalone_relays_.empty()) return members_[index % members_.size()];
  if (members_.empty()) return standalone_relays_[index % standalone_relays_.size()];
  if (index > 0 && index % 2 == 0) return members_[(index / 2 - 1) % members_.size()];
  return standalone_relays_[(index + 1) / 2 % standalone_relays_.size()];
}

RelayTier RelayOrder::get_tier(const net::Endpoint& endpoint) const {
  if (std::ranges::count(rack_relays_, endpoint) > 0) return RelayTier::kRack;
  return std::ranges::count(standalone_relays_, endpoint) > 0 ? RelayTier::kStandalone : RelayTier::kMember;
}

void list_standalone_relays(const RecordReader& records, uint64_t rotation, pb::RelayEvent::Greeting& greeting) {
  const std::vector<net::Endpoint> relays = list_relays(records, "");
  for (size_t index = 0; index < std::min(relays.size(), kMaxGreetingRelays); ++index) {
    greeting.add_standalone_relays(
        net::format_endpoint(relays[(rotation * kMaxGreetingRelays + index) % relays.size()]));
  }
}

bool list_rack_relays(const RecordReader& records, std::string_view host, pb::RelayEvent& event) {
  const std::string_view rack = map::find_host_rack(records, host);
  if (rack.empty()) return false;
  event.mutable_rack_relays()->set_rack(std::string(rack));
  for (const net::Endpoint& relay : list_relays(records, rack))
    event.mutable_rack_relays()->add_addresses(net::format_endpoint(relay));
  return !event.rack_relays().addresses().empty();
}

RelayDirectory::RelayDirectory(const std::vector<net::Endpoint>& members,
                               std::optional<std::vector<net::Endpoint>> preferred_relays)
    : has_preferred_relays_(preferred_relays.has_value()) {
  std::ranges::transform(members, std::back_inserter(configured_members_), net::get_subscriber_endpoint);
  members_ = configured_members_;
  if (preferred_relays) standalone_relays_ = *std::move(preferred_relays);
}

RelayDirectory RelayDirectory::make_fixed(std::vector<net::Endpoint> relays) {
  RelayDirectory directory({}, std::move(relays));
  directory.map_epoch_ = UINT64_MAX;
  return directory;
}

void RelayDirectory::set_owner(const pb::SubscriberHello& hello) {
  agent_host_ = hello.agent_host();
  relay_name_ = hello.relay_name();
}

void RelayDirectory::update_from_map(const EpochState& state) {
  if (state.epoch <= map_epoch_) return;
  map_epoch_ = state.epoch;
  if (!has_preferred_relays_) read_relays(state.records);
  // The configured members stay, because a cached map may be older than the configuration.
  members_ = configured_members_;
  state.records.scan_records(map::kMemberPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* member = map::decode_record<fb::Member>(value);
    const auto address = net::parse_endpoint(member == nullptr ? "" : map::to_view(member->address()));
    if (address && std::ranges::count(members_, net::get_subscriber_endpoint(*address)) == 0) {
      members_.push_back(net::get_subscriber_endpoint(*address));
    }
    return true;
  });
}

void RelayDirectory::read_relays(const RecordReader& records) {
  standalone_relays_ = list_relays(records, "");
  if (!agent_host_.empty()) {
    rack_ = map::find_host_rack(records, agent_host_);
    rack_relays_ = rack_.empty() ? std::vector<net::Endpoint>() : list_relays(records, rack_);
  }
  if (relay_name_.empty()) return;
  rack_ = map::find_relay_rack(records, relay_name_);
  if (rack_.empty()) return standalone_relays_.clear();
  index_in_rack_ = 0;
  visit_relays(records, [&](const fb::Relay& relay) {
    if (map::to_view(relay.rack()) == rack_ && map::to_view(relay.name()) < relay_name_) ++index_in_rack_;
  });
}

bool RelayDirectory::update_from_greeting(const pb::RelayEvent::Greeting& greeting) {
  // A relay does not know its tier before it has a map.
  if (!relay_name_.empty()) return false;
  // A stale member may name a relay that has been revoked.
  if (has_preferred_relays_ || !standalone_relays_.empty() || greeting.stale() || greeting.epoch() <= map_epoch_) {
    return false;
  }
  for (const std::string& address : greeting.standalone_relays()) {
    if (const auto endpoint = net::parse_endpoint(address)) standalone_relays_.push_back(*endpoint);
  }
  return !standalone_relays_.empty();
}

bool RelayDirectory::update_from_event(const pb::RelayEvent::RackRelays& relays) {
  if (agent_host_.empty() || map_epoch_ > 0 || !rack_relays_.empty()) return false;
  rack_ = relays.rack();
  for (const std::string& address : relays.addresses()) {
    if (const auto endpoint = net::parse_endpoint(address)) rack_relays_.push_back(*endpoint);
  }
  return !rack_relays_.empty();
}

Status RelayDirectory::check_feeder(const net::Endpoint& endpoint, std::string_view certificate_name,
                                    const pb::SubscriberHello& hello, const EpochState& held) {
  if (!certificate_name.starts_with(kRelayNamePrefix)) return {};
  const auto make_error = [&](std::string_view cause) {
    return Error{ErrorCode::kTlsError, fmt::format("its certificate is that of {}, {}", certificate_name, cause)};
  };
  if (std::ranges::count(members_, endpoint) > 0) return make_error("but the address is a member's");
  const fb::Relay* relay = map::find_relay(held.records, certificate_name.substr(kRelayNamePrefix.size()));
  if (relay == nullptr) {
    // Any other address comes from the configuration, or from a member whose map is newer.
    bool is_listed = false;
    visit_relays(held.records, [&](const fb::Relay& other) {
      is_listed |= map::get_relay_address(other) == net::format_endpoint(endpoint);
    });
    return is_listed ? Status(make_error("which the map does not list")) : Status();
  }
  const std::string_view rack = map::to_view(relay->rack());
  if (rack.empty() || (hello.has_daemon_id() && map::find_daemon_rack(held.records, hello.daemon_id()) == rack))
    return {};
  if (hello.has_agent_host() && rack_ != rack) update_from_map(held);
  return hello.has_agent_host() && rack_ == rack ? Status()
                                                 : make_error(fmt::format("which serves only rack {}", rack));
}

RelayOrder RelayDirectory::get_order(uint64_t seed) const {
  if (relay_name_.empty() || rack_.empty()) {
    return {rank_endpoints(standalone_relays_, seed), rank_endpoints(members_, seed),
            rank_endpoints(rack_relays_, seed)};
  }
  // The relays of a rack start at opposite points of one order, so that one failure above them leaves one undisturbed.
  const auto rank_upstreams = [this](const std::vector<net::Endpoint>& endpoints) {
    std::vector<net::Endpoint> ranked = rank_endpoints(endpoints, hash_name(rack_));
    const size_t first_index = ranked.empty() ? 0 : index_in_rack_ * ((ranked.size() + 1) / 2) % ranked.size();
    std::ranges::rotate(ranked, ranked.begin() + static_cast<ptrdiff_t>(first_index));
    return ranked;
  };
  return {rank_upstreams(standalone_relays_), rank_upstreams(members_)};
}

}  // namespace clustermap::feed
