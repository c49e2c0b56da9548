#include "feed/admission.h"

#include <fmt/format.h>

#include "feed/session_proof.h"
#include "map/access.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::feed {
namespace {

using Kind = Identity::Kind;

bool is_listed_key(const RecordReader& records, const Identity& identity) {
  if (identity.kind == Kind::kAgent) return map::is_agent_key(records, identity.name, identity.public_key);
  return identity.is_daemon() ? map::is_daemon_key(records, identity.daemon_id, identity.public_key)
                              : map::is_client_key(records, identity.name, identity.instance_id, identity.public_key);
}

// The `kind` that map::decode_record() passes to decode_hook.
const char* get_record_kind(Kind kind) {
  if (kind == Kind::kClient) return typeid(fb::Client).name();
  if (kind == Kind::kDaemon) return typeid(fb::Daemon).name();
  return kind == Kind::kAgent ? typeid(fb::Agent).name() : typeid(fb::Relay).name();
}

Status check_assignment(const RecordReader& records, const Identity& identity) {
  const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(identity.name));
  if (client == nullptr || !map::admits_instance(*client, identity.instance_id)) {
    return Error{ErrorCode::kBlocklisted,
                 fmt::format("{} is not assigned to instance {}", describe_identity(identity), identity.instance_id)};
  }
  const std::string scope = map::find_location_fence(records, *client, identity.instance_id);
  if (scope.empty()) return identity.host.empty() ? Status() : check_instance_host(*client, identity, identity.host);
  return Error{ErrorCode::kBlocklisted, fmt::format("instance {} of {} was assigned to {} before its fence",
                                                    identity.instance_id, describe_identity(identity), scope)};
}

}  // namespace

std::string describe_identity(const Identity& identity) {
  if (identity.is_daemon()) return fmt::format("daemon {}", identity.daemon_id);
  if (identity.kind == Kind::kAgent) return fmt::format("the agent of host {:?}", identity.name);
  return fmt::format("{} {:?}", identity.kind == Kind::kRelay ? "relay" : "client", identity.name);
}

std::string make_identity_key(const Identity& identity) {
  if (identity.is_daemon()) return map::make_daemon_key(identity.daemon_id);
  if (identity.kind == Kind::kAgent) return map::make_agent_key(identity.name);
  return identity.kind == Kind::kRelay ? map::make_relay_key(identity.name) : map::make_client_key(identity.name);
}

Status check_quarantine(const RecordReader& records, const Identity& identity) {
  const auto value = records.find_record(make_identity_key(identity));
  if (!value || decode_hook == nullptr || decode_hook(get_record_kind(identity.kind), *value)) return {};
  return Error{ErrorCode::kUnavailable, fmt::format("the record of {} is quarantined", describe_identity(identity))};
}

Status check_instance_id(std::string_view instance_id) {
  if (map::is_valid_name(instance_id)) return {};
  return Error{ErrorCode::kMalformed,
               fmt::format("instance_id {:?} does not match [A-Za-z0-9_][A-Za-z0-9_.:@+-]{{0,127}}", instance_id)};
}

Status check_hello(const pb::SubscriberHello& hello, std::string_view cluster_id) {
  if (hello.cluster_id() != cluster_id) {
    return Error{ErrorCode::kWrongCluster,
                 fmt::format("cluster_id is {:?}, but this cluster is {:?}", hello.cluster_id(), cluster_id)};
  }
  if ((hello.sections() & ~kPublishedSections) != 0) {
    return Error{ErrorCode::kForbidden,
                 fmt::format("sections {:#b} includes a section that is not published", hello.sections())};
  }
  return check_instance_id(hello.instance_id());
}

void decode_identity(const pb::SubscriberHello& hello, Identity& identity) {
  identity.name = hello.client_name() + hello.agent_host() + hello.relay_name();
  identity.daemon_id = hello.daemon_id();
  if (hello.has_daemon_id()) identity.kind = Kind::kDaemon;
  if (hello.has_agent_host()) identity.kind = Kind::kAgent;
  if (hello.has_relay_name()) identity.kind = Kind::kRelay;
  identity.instance_id = hello.instance_id();
  identity.public_key = hello.public_key();
  if (map::is_valid_name(hello.client_host())) identity.host = hello.client_host();
  identity.features = hello.features();
  identity.answers_beacon_requests = hello.answers_beacon_requests();
  identity.follows_permitted_sections = hello.follows_permitted_sections();
  identity.sends_session_proofs = hello.sends_session_proofs();
}

SectionMask get_permitted_sections(const RecordReader& records, const Identity& identity) {
  return identity.kind == Kind::kClient ? map::get_client_sections(records, identity.name) : kPublishedSections;
}

bool are_sections_permitted(const Identity& identity, SectionMask sections, SectionMask permitted_sections) {
  return identity.follows_permitted_sections ? sections == permitted_sections : (sections & ~permitted_sections) == 0;
}

Status authorize_identity(const RecordReader& records, const Identity& identity, SectionMask sections) {
  if (identity.kind != Kind::kRelay && !is_listed_key(records, identity)) {
    if (Status status = check_quarantine(records, identity); !status) return status;
    return Error{ErrorCode::kUnauthenticated,
                 fmt::format("the map does not list this public_key for {}", describe_identity(identity))};
  }
  if (!find_missing_feature(records, identity.features).empty()) {
    return check_features(records, identity.features, describe_identity(identity));
  }
  // An agent applies address fences to its subscribers, for which it must receive them.
  if (identity.is_forwarder()) return identity.kind == Kind::kAgent ? check_proof_support(records, identity) : Status();
  if (!identity.is_daemon() && map::is_instance_blocklisted(records, identity.name, identity.instance_id)) {
    return Error{ErrorCode::kBlocklisted,
                 fmt::format("instance {} of {} is blocklisted", identity.instance_id, describe_identity(identity))};
  }
  if (!identity.is_daemon()) {
    if (Status status = check_assignment(records, identity); !status) return status;
  }
  if (map::is_address_blocklisted(records, identity.address.ip)) {
    return Error{ErrorCode::kBlocklisted,
                 fmt::format("address {} of {} is blocklisted", map::format_ip_address(identity.address.ip),
                             describe_identity(identity))};
  }
  const SectionMask permitted = get_permitted_sections(records, identity);
  if (!are_sections_permitted(identity, sections, permitted)) {
    return Error{ErrorCode::kForbidden,
                 fmt::format("sections is {:#b}, but the grant of {} permits {}{:#b}", sections,
                             describe_identity(identity), (sections & ~permitted) != 0 ? "only " : "", permitted)};
  }
  return {};
}

Status check_instance_host(const fb::Client& client, const Identity& identity, std::string_view host) {
  if (!map::is_located_elsewhere(client, identity.instance_id, host)) return {};
  return Error{
      ErrorCode::kBlocklisted,
      fmt::format("instance {} of {} runs on host {}, but is assigned to host {}; assign a new instance id there",
                  identity.instance_id, describe_identity(identity), host,
                  map::to_view(map::find_instance_location(client, identity.instance_id)->host()))};
}

Error make_access_loss_error(Error error, bool is_current) {
  if (!is_current) return {ErrorCode::kUnavailable, "in an epoch that may be outdated, " + error.message};
  if (error.code == ErrorCode::kUnauthenticated) error.code = ErrorCode::kRevoked;
  return error;
}

bool is_daemon_of_host(const RecordReader& records, const Identity& daemon, std::string_view host) {
  const auto* record = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(daemon.daemon_id));
  return record != nullptr && map::to_view(record->host()) == host && is_listed_key(records, daemon);
}

bool can_request_beacon(const RecordReader& records, const Identity& identity) {
  if (!identity.is_daemon() || !identity.answers_beacon_requests) return false;
  const auto* record = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(identity.daemon_id));
  return record != nullptr && map::to_view(record->instance_id()) == identity.instance_id;
}

}  // namespace clustermap::feed
