#pragma once

#include <string>

#include "base/features.h"
#include "base/ids.h"
#include "base/record_reader.h"
#include "base/result.h"
#include "base/section.h"
#include "map/address.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::fb {
struct Client;
}

// Who may subscribe, at a relay or at an agent. Error codes are those of RelayEvent.Disconnect.
namespace clustermap::feed {

struct Identity {
  enum class Kind : uint8_t { kClient, kDaemon, kAgent, kRelay };

  Kind kind = Kind::kClient;
  DaemonId daemon_id = 0;
  std::string name{};  // Of a client or a relay, or the host of an agent.
  std::string instance_id{};
  std::string public_key{};
  map::SocketAddress address{};
  std::string host{};  // Of a client, if its agent or its hello tells where it runs.
  FeatureMask features = 0;
  bool answers_beacon_requests = false;
  bool follows_permitted_sections = false;
  bool sends_session_proofs = false;

  bool is_daemon() const { return kind == Kind::kDaemon; }
  // An agent or a relay, which speaks for the subscribers below it.
  bool is_forwarder() const { return kind >= Kind::kAgent; }
};

// Such as `client "vm-17"`, with the name escaped.
std::string describe_identity(const Identity& identity);
// The key of the record that grants the identity's access.
std::string make_identity_key(const Identity& identity);

// Returns `unavailable` if that record or its whole kind is quarantined. It then proves no admission and no denial.
Status check_quarantine(const RecordReader& records, const Identity& identity);
// Returns `malformed` for an id that blocklist.add refuses, because such an instance could not be fenced.
Status check_instance_id(std::string_view instance_id);
// Checks `cluster_id`, `sections` and `instance_id`.
Status check_hello(const pb::SubscriberHello& hello, std::string_view cluster_id);
// Sets every field but `address`.
void decode_identity(const pb::SubscriberHello& hello, Identity& identity);
SectionMask get_permitted_sections(const RecordReader& records, const Identity& identity);
bool are_sections_permitted(const Identity& identity, SectionMask sections, SectionMask permitted_sections);
// Returns `unauthenticated` unless `records` list the identity's key, `blocklisted`, or `forbidden` if the grant
// excludes one of `sections`. A relay has a certificate instead of a key. Any identity gets `unsupported_version`
// if it lacks a required feature.
Status authorize_identity(const RecordReader& records, const Identity& identity, SectionMask sections);
// Returns `blocklisted` if the instance is assigned to another host than `host`, whose fence would miss it.
Status check_instance_host(const fb::Client& client, const Identity& identity, std::string_view host);
// Returns the reason with which to end a session for which authorize_identity() has returned `error`.
// `is_current` means that the owner is fresh, and was confirmed since the session began. Otherwise it may be replaying
// an epoch that a later one has reversed, so the reason is `unavailable` and the next admission decides.
Error make_access_loss_error(Error error, bool is_current);
// Whether `records` place `daemon` on `host` and list its key, so that the agent of `host` may speak for it.
bool is_daemon_of_host(const RecordReader& records, const Identity& daemon, std::string_view host);
// Whether `identity` answers requests for a beacon, and is the process that has booted its daemon.
bool can_request_beacon(const RecordReader& records, const Identity& identity);

}  // namespace clustermap::feed
