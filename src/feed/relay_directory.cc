#include "feed/relay_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::feed {
namespace {

constexpr size_t kMaxGreetingRelays = 64;

template <typename Table>
std::vector<net::Endpoint> read_endpoints(const RecordReader& records, std::string_view prefix) {
  std::vector<net::Endpoint> endpoints;
  records.scan_records(prefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* record = map::decode_record<Table>(value)) {
      if (auto endpoint = net::parse_endpoint(map::to_view(record->address()))) endpoints.push_back(*endpoint);
    }
    return true;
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
  if (standalone_relays_.empty()) return members_[index % members_.size()];
  if (members_.empty()) return standalone_relays_[index % standalone_relays_.size()];
  if (index > 0 && index % 2 == 0) return members_[(index / 2 - 1) % members_.size()];
  return standalone_relays_[(index + 1) / 2 % standalone_relays_.size()];
}

void list_standalone_relays(const RecordReader& records, uint64_t rotation, pb::RelayEvent::Greeting& greeting) {
  const std::vector<net::Endpoint> relays = read_endpoints<fb::Relay>(records, map::kRelayPrefix);
  for (size_t index = 0; index < std::min(relays.size(), kMaxGreetingRelays); ++index) {
    greeting.add_standalone_relays(
        net::format_endpoint(relays[(rotation * kMaxGreetingRelays + index) % relays.size()]));
  }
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

void RelayDirectory::update_from_map(const EpochState& state) {
  if (state.epoch <= map_epoch_) return;
  map_epoch_ = state.epoch;
  if (!has_preferred_relays_) standalone_relays_ = read_endpoints<fb::Relay>(state.records, map::kRelayPrefix);
  // The configured members stay, because a cached map may be older than the configuration.
  members_ = configured_members_;
  for (const net::Endpoint& member : read_endpoints<fb::Member>(state.records, map::kMemberPrefix)) {
    const net::Endpoint endpoint = net::get_subscriber_endpoint(member);
    if (std::ranges::count(members_, endpoint) == 0) members_.push_back(endpoint);
  }
}

bool RelayDirectory::update_from_greeting(const pb::RelayEvent::Greeting& greeting) {
  // A stale member may name a relay that has been revoked.
  if (has_preferred_relays_ || !standalone_relays_.empty() || greeting.stale() || greeting.epoch() <= map_epoch_) {
    return false;
  }
  for (const std::string& address : greeting.standalone_relays()) {
    if (const auto endpoint = net::parse_endpoint(address)) standalone_relays_.push_back(*endpoint);
  }
  return !standalone_relays_.empty();
}

RelayOrder RelayDirectory::get_order(uint64_t seed) const {
  return {rank_endpoints(standalone_relays_, seed), rank_endpoints(members_, seed)};
}

}  // namespace clustermap::feed
