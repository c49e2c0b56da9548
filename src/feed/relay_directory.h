#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "net/endpoint.h"
#include "protocol/subscriber.pb.h"
#include "records/epoch_state.h"

namespace clustermap::feed {

// From the most preferred. A standalone relay has no rack.
enum class RelayTier : uint8_t { kRack, kStandalone, kMember };

// The order in which one subscriber tries the relays: those of its rack, two standalone ones, and then members and
// standalone ones alternately, so that no number of failed standalone relays hides the members. It never ends.
class RelayOrder {
 public:
  // Each list is in the order of preference. `members` is not empty unless `standalone_relays` has an element.
  RelayOrder(std::vector<net::Endpoint> standalone_relays, std::vector<net::Endpoint> members,
             std::vector<net::Endpoint> rack_relays = {})
      : rack_relays_(std::move(rack_relays)),
        standalone_relays_(std::move(standalone_relays)),
        members_(std::move(members)) {}

  const net::Endpoint& get_endpoint(size_t index) const;
  // This many consecutive indexes cover every relay.
  size_t get_period() const {
    return rack_relays_.size() + 2 * std::max(standalone_relays_.size(), members_.size()) + 2;
  }
  RelayTier get_tier(const net::Endpoint& endpoint) const;
  const std::vector<net::Endpoint>& get_rack_relays() const { return rack_relays_; }
  const std::vector<net::Endpoint>& get_standalone_relays() const { return standalone_relays_; }

 private:
  std::vector<net::Endpoint> rack_relays_;
  std::vector<net::Endpoint> standalone_relays_;
  std::vector<net::Endpoint> members_;
};

// Names standalone relays of `records` in a member's greeting. `rotation` selects among too many.
void list_standalone_relays(const RecordReader& records, uint64_t rotation, pb::RelayEvent::Greeting& greeting);

// Names the relays of the rack of `host` in `event`. Returns false if there is none.
bool list_rack_relays(const RecordReader& records, std::string_view host, pb::RelayEvent& event);

// The relays that subscribers know from their configuration and from the newest map.
class RelayDirectory {
 public:
  // `members` are peer addresses. `preferred_relays` replaces the standalone relays of the map.
  explicit RelayDirectory(const std::vector<net::Endpoint>& members,
                          std::optional<std::vector<net::Endpoint>> preferred_relays = std::nullopt);
  // Knows `relays` and learns nothing from a map.
  static RelayDirectory make_fixed(std::vector<net::Endpoint> relays);

  // For the directory of one agent or one relay, whose identity `hello` has. An agent prefers the relays of its rack.
  // The relay of a rack prefers the standalone relays, and a standalone relay knows only the members.
  void set_owner(const pb::SubscriberHello& hello);
  // Takes the member and relay records of `state`, unless those of a newer epoch are known.
  void update_from_map(const EpochState& state);
  // Takes the standalone relays that a member names, unless some are known. Returns whether it has taken any.
  bool update_from_greeting(const pb::RelayEvent::Greeting& greeting);
  // Takes the relays of the agent's rack, unless a map or such relays are known. Returns whether it has taken any.
  bool update_from_event(const pb::RelayEvent::RackRelays& relays);
  // Returns `tls_error` if the relay with the certificate `certificate_name`, reached at `endpoint`, must not feed the
  // subscriber that has `hello` and holds `held`.
  Status check_feeder(const net::Endpoint& endpoint, std::string_view certificate_name,
                      const pb::SubscriberHello& hello, const EpochState& held);
  // Rendezvous hashing gives each seed a stable order, so the load evens out again after a relay returns or is added.
  RelayOrder get_order(uint64_t seed) const;
  size_t get_rack_relay_count() const { return rack_relays_.size(); }
  bool is_rack_relay(const net::Endpoint& endpoint) const { return std::ranges::count(rack_relays_, endpoint) > 0; }
  // Whether the owner is a relay that has standalone relays to follow, and `upstream` is none of them.
  bool skips_standalone_tier(const net::Endpoint& upstream) const {
    return !relay_name_.empty() && !standalone_relays_.empty() && std::ranges::count(standalone_relays_, upstream) == 0;
  }

 private:
  void read_relays(const RecordReader& records);

  std::string agent_host_;
  std::string relay_name_;
  std::string rack_;                        // Of the owner.
  size_t index_in_rack_ = 0;                // Of an owner that is a relay.
  std::vector<net::Endpoint> rack_relays_;  // Empty unless the owner is an agent.
  std::vector<net::Endpoint> configured_members_;
  std::vector<net::Endpoint> members_;
  bool has_preferred_relays_;
  std::vector<net::Endpoint> standalone_relays_;
  EpochNumber map_epoch_ = 0;
};

}  // namespace clustermap::feed
