#include "feed/publisher/session_table.h"

#include <fmt/format.h>

#include "feed/rack_authority.h"
#include "feed/session_proof.h"
#include "map/access.h"
#include "map/keys.h"
#include "map/racks.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

using Kind = Identity::Kind;

constexpr int kMaxListedSessions = 1000;
constexpr size_t kMaxSessions = 1 << 20;
constexpr size_t kMaxProofBytes = 1024;
constexpr size_t kMaxAgentMetrics = 32;
constexpr size_t kMaxRelayMetrics = 256;

std::string format_address(const map::SocketAddress& address) {
  return address.port == 0 ? map::format_ip_address(address.ip) : map::format_socket_address(address);
}

Result<map::SocketAddress> parse_address(std::string_view text) {
  if (const auto ip = map::parse_ip_address(text)) return map::SocketAddress{*ip};
  return map::parse_socket_address(text);
}

bool is_metric_name(std::string_view name, std::string_view prefix) {
  return name.starts_with(prefix) && name.size() <= map::kMaxNameBytes &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos;
}

SessionRecord* find_daemon(Downstream& forwarder, uint64_t sender_id) {
  const auto entry = forwarder.sessions.find(sender_id);
  return entry != forwarder.sessions.end() && entry->second.identity.is_daemon() ? &entry->second : nullptr;
}

// Every daemon behind an agent or a rack's relay has kBaselineFeatures. By a boot without one, a rack's relay or an
// enroller's agent could block that feature for the whole cluster, even against `force`.
bool needs_baseline_features(const RecordReader& records, const SessionRecord& daemon, const pb::DaemonNotice& notice) {
  if (!notice.has_boot() || (kBaselineFeatures & ~notice.boot().features()) == 0) return false;
  return !map::find_relay_rack(records, daemon.relay_name).empty() || needs_session_proofs(records, daemon.agent_host);
}

void encode_identity(const SessionRecord& session, auto& message) {
  if (session.identity.is_daemon()) {
    message.set_daemon_id(session.identity.daemon_id);
  } else {
    message.set_client_name(session.identity.name);
  }
  message.set_instance_id(session.identity.instance_id);
  message.set_address(format_address(session.identity.address));
  message.set_connected_at_ms(session.connected_at_ms);
  message.set_agent_host(session.agent_host);
  message.set_relay_name(session.relay_name);
}

// Returns false if `answer` is full.
bool try_list_session(const SessionRecord& session, pb::RelayAnswer& answer) {
  if (answer.sessions_size() == kMaxListedSessions) {
    answer.set_truncated(true);
    return false;
  }
  pb::RelayAnswer::Session& listed = *answer.add_sessions();
  encode_identity(session, listed);
  listed.set_epoch(session.downstream->sent_epoch);
  return true;
}

}  // namespace

Status replace_metrics(Downstream& forwarder, const google::protobuf::Map<std::string, double>& metrics) {
  const bool is_agent = forwarder.identity.kind == Kind::kAgent;
  const size_t max_count = is_agent ? kMaxAgentMetrics : kMaxRelayMetrics;
  forwarder.metrics.clear();
  for (const auto& [name, value] : metrics) {
    if (!is_metric_name(name, is_agent ? "agent_" : "")) {
      return Error{ErrorCode::kMalformed, fmt::format("the metric name {:.128?} is not permitted", name)};
    }
    if (forwarder.metrics.size() < max_count && std::isfinite(value)) forwarder.metrics[name] = value;
  }
  return {};
}

pb::DownstreamReport::Subscriber encode_attachment(const SessionRecord& session) {
  pb::DownstreamReport::Subscriber attached;
  attached.set_id(session.id);
  attached.set_public_key(session.identity.public_key);
  attached.set_features(session.identity.features);
  attached.set_answers_beacon_requests(session.identity.answers_beacon_requests);
  encode_identity(session, attached);
  return attached;
}

bool SessionTable::Order::operator()(const SessionRecord* left, const SessionRecord* right) const {
  const auto get_key = [](const SessionRecord* session) {
    return std::tie(session->identity.kind, session->identity.daemon_id, session->identity.name, session->id);
  };
  return get_key(left) < get_key(right);
}

void SessionTable::add_direct_session(Downstream& downstream) {
  add_session(downstream, 0,
              {.identity = downstream.identity,
               .relay_name = context_.settings.relay_name,
               .connected_at_ms = downstream.connected_at_ms});
}

Status SessionTable::apply_report(Downstream& forwarder, const pb::DownstreamReport& report) {
  for (const auto& attached : report.attached()) {
    if (Status status = add_attached_session(forwarder, attached); !status) return status;
  }
  for (const auto& held : report.held_epochs()) {
    if (SessionRecord* daemon = find_daemon(forwarder, held.id())) record_held_epoch(*daemon, held.epoch());
  }
  for (const auto& entry : report.notices()) {
    if (const SessionRecord* daemon = find_daemon(forwarder, entry.id())) forward_notice(*daemon, entry.notice());
  }
  for (const uint64_t id : report.detached()) remove_session(forwarder, id);
  return {};
}

Status SessionTable::add_attached_session(Downstream& forwarder, const pb::DownstreamReport::Subscriber& attached) {
  const bool is_agent = forwarder.identity.kind == Kind::kAgent;
  remove_session(forwarder, attached.id());
  const bool is_rack_relay =
      !is_agent && !map::find_relay_rack(context_.get_records(), forwarder.identity.name).empty();
  const size_t max_count = is_agent ? kMaxAgentSessions : is_rack_relay ? kMaxRackSessions : kMaxSessions;
  const size_t count = is_agent ? forwarder.sessions.size() : relay_session_counts_[forwarder.identity.name];
  if (index_.size() >= kMaxSessions || count >= max_count) {
    return Error{ErrorCode::kOverloaded, fmt::format("a relay process holds at most {} sessions, and {} of {}",
                                                     kMaxSessions, max_count, describe_identity(forwarder.identity))};
  }
  if (Status status = check_instance_id(attached.instance_id()); !status) return status;
  const auto address = attached.address().empty() ? map::SocketAddress{forwarder.identity.address.ip}
                                                  : parse_address(attached.address());
  if (!address) return Error{ErrorCode::kMalformed, "attached.address: " + address.error().message};
  if (!attached.has_daemon_id() && !map::is_valid_name(attached.client_name())) {
    return Error{ErrorCode::kMalformed, "an attached subscriber has neither daemon_id nor a valid client_name"};
  }
  if (!attached.agent_host().empty() && !map::is_valid_name(attached.agent_host())) {
    return Error{ErrorCode::kMalformed, "attached.agent_host is not a valid name"};
  }
  Identity identity{.kind = attached.has_daemon_id() ? Kind::kDaemon : Kind::kClient,
                    .daemon_id = attached.daemon_id(),
                    .name = attached.client_name(),
                    .instance_id = attached.instance_id(),
                    .public_key = attached.public_key().substr(0, map::kPublicKeySize),
                    .address = *address,
                    .features = attached.features(),
                    .answers_beacon_requests = attached.answers_beacon_requests()};
  const std::string& relay_name = is_agent        ? context_.settings.relay_name
                                  : is_rack_relay ? forwarder.identity.name
                                                  : attached.relay_name();
  SessionRecord session{.identity = std::move(identity),
                        .agent_host = is_agent ? forwarder.identity.name : attached.agent_host(),
                        .relay_name = relay_name.substr(0, map::kMaxNameBytes),
                        .connected_at_ms = attached.connected_at_ms()};
  if (is_agent) {
    if (Status status = check_proof(forwarder.identity, attached.proof(), session); !status) return status;
  }
  add_session(forwarder, attached.id(), std::move(session));
  return {};
}

Status SessionTable::check_proof(const Identity& agent, const pb::SessionProof& proof, SessionRecord& session) const {
  const RecordReader& records = context_.get_records();
  if (!session.identity.is_daemon() || !needs_session_proofs(records, agent.name)) return {};
  if (proof.has_signed_hello() && proof.ByteSizeLong() <= kMaxProofBytes) {
    // The agent may hold another epoch. Verifying now would let it occupy this process with signatures of its own keys.
    if (!is_daemon_of_host(records, session.identity, agent.name)) {
      session.unverified_proof = std::make_shared<pb::SessionProof>(proof);
      return {};
    }
    if (is_valid_session_proof(proof, session.identity, agent.public_key)) return {};
  }
  return Error{ErrorCode::kForbidden,
               fmt::format("{} was added by an enroller, and has no valid proof that {} has attached",
                           describe_identity(agent), describe_identity(session.identity))};
}

void SessionTable::add_session(Downstream& downstream, uint64_t sender_id, SessionRecord session) {
  session.id = ++last_id_;
  session.sender_id = sender_id;
  session.downstream = &downstream;
  if (downstream.identity.kind == Kind::kRelay) ++relay_session_counts_[downstream.identity.name];
  if (session.identity.is_daemon()) ++downstream.daemon_session_count;
  SessionRecord& added = downstream.sessions[sender_id] = std::move(session);
  index_.insert(&added);
  sessions_by_id_.emplace(added.id, &added);
  if (!added.lacks_proof()) context_.upstream.report_attachment(added);
}

void SessionTable::remove_sessions(Downstream& downstream) {
  while (!downstream.sessions.empty()) remove_session(downstream, downstream.sessions.begin()->first);
}

void SessionTable::remove_session(Downstream& downstream, uint64_t sender_id) {
  const auto entry = downstream.sessions.find(sender_id);
  if (entry == downstream.sessions.end()) return;
  if (entry->second.identity.is_daemon()) --downstream.daemon_session_count;
  if (downstream.identity.kind == Kind::kRelay) --relay_session_counts_[downstream.identity.name];
  if (!entry->second.lacks_proof()) context_.upstream.report_detachment(entry->second);
  index_.erase(&entry->second);
  sessions_by_id_.erase(entry->second.id);
  downstream.sessions.erase(entry);
}

void SessionTable::record_held_epoch(SessionRecord& daemon, EpochNumber epoch) {
  daemon.claimed_epoch = epoch;
  const Downstream& downstream = *daemon.downstream;
  if (downstream.needs_hash_check || epoch < downstream.first_verified_epoch || !is_authorized(daemon)) return;
  daemon.held_epoch = std::min(epoch, downstream.sent_epoch);
  // A daemon answers every request. An agent claims an epoch once, and may have it from its mirror before it is sent.
  if (downstream.identity.is_daemon()) daemon.claimed_epoch = daemon.held_epoch;
  context_.upstream.report_held_epoch(daemon);
}

void SessionTable::recheck_held_epochs(EpochNumber epoch) {
  for (auto entry = find_first({.kind = Kind::kDaemon}); entry != index_.end(); ++entry) {
    SessionRecord& daemon = **entry;
    if (daemon.held_epoch < std::min(epoch, daemon.claimed_epoch)) record_held_epoch(daemon, daemon.claimed_epoch);
  }
}

void SessionTable::forward_notice(const SessionRecord& daemon, const pb::DaemonNotice& notice) {
  const bool needs_hello_features = needs_baseline_features(context_.get_records(), daemon, notice);
  // No daemon can send a larger notice, and the next relay would close the connection for a report that is too large.
  if (!is_authorized(daemon) || notice.ByteSizeLong() > kMaxSubscriberRequestBytes ||
      (needs_hello_features && (kBaselineFeatures & ~daemon.identity.features) != 0)) {
    ++context_.counters.refused_notice_count;
  } else if (!notice_limiter_.try_admit_notice(daemon.identity.daemon_id, notice, context_.host.get_time())) {
    ++context_.counters.dropped_notice_count;
  } else {
    ++context_.counters.forwarded_notice_count;
    pb::DaemonNotice forwarded = notice;
    if (needs_hello_features) forwarded.mutable_boot()->set_features(daemon.identity.features);
    if (notice.origin_time_ns() != kExpiredOriginTimeNs) {
      forwarded.set_origin_time_ns(
          encode_origin_time(find_origin_time(*daemon.downstream, notice), context_.host.get_time()));
    }
    context_.upstream.forward_notice(daemon, forwarded);
  }
}

// An agent or a relay of release 0.4 does not convert `origin_time_ns`. Its stall shows as a gap in its requests.
TimePoint SessionTable::find_origin_time(const Downstream& sender, const pb::DaemonNotice& notice) const {
  const TimePoint now = context_.host.get_time();
  if (sender.clock.has_reading() && notice.origin_time_ns() != 0)
    return sender.clock.convert_time(notice.origin_time_ns(), now);
  return std::max(sender.hello_time, sender.stall_detector.value_or(stall_detector_).get_earliest_send_time(now));
}

// Checked at each use, because the map may gain or move the daemon after it was reported.
bool SessionTable::is_authorized(const SessionRecord& session) const {
  const RecordReader& records = context_.get_records();
  // A standalone relay passes on all sessions of a rack's relay, with that relay's name.
  const bool is_from_relay = session.downstream->identity.kind == Kind::kRelay;
  const std::string_view rack = is_from_relay ? map::find_relay_rack(records, session.relay_name) : "";
  if (!session.identity.is_daemon()) return rack.empty() || racks_.has_agent(rack, session.agent_host);
  if (!rack.empty() && map::find_daemon_rack(records, session.identity.daemon_id) != rack) return false;
  if (!session.agent_host.empty() && !is_daemon_of_host(records, session.identity, session.agent_host)) return false;
  if (const auto proof = std::exchange(session.unverified_proof, nullptr)) {
    session.has_invalid_proof =
        !is_valid_session_proof(*proof, session.identity, session.downstream->identity.public_key);
    if (!session.has_invalid_proof) context_.upstream.report_attachment(session);
  }
  return !session.has_invalid_proof;
}

void SessionTable::verify_deferred_proofs() {
  visit_daemons([this](const SessionRecord& daemon) {
    if (daemon.unverified_proof) std::ignore = is_authorized(daemon);
  });
}

std::vector<Downstream*> SessionTable::list_foreign_downstreams() const {
  std::vector<Downstream*> downstreams;
  const RecordReader& records = context_.get_records();
  const std::string_view rack = map::find_relay_rack(records, context_.settings.relay_name);
  if (rack.empty()) return downstreams;
  visit_daemons([&](const SessionRecord& daemon) {
    if (map::find_daemon_rack(records, daemon.identity.daemon_id) != rack && is_authorized(daemon))
      downstreams.push_back(daemon.downstream);
  });
  return downstreams;
}

std::set<DownstreamId> SessionTable::find_beacon_routes(DaemonId daemon_id) const {
  std::set<DownstreamId> ids;
  auto entry = find_first({.kind = Kind::kDaemon, .daemon_id = daemon_id});
  for (; entry != index_.end() && (*entry)->identity.daemon_id == daemon_id; ++entry) {
    if (can_request_beacon(context_.get_records(), (*entry)->identity)) ids.insert((*entry)->downstream->id);
  }
  return ids;
}

SessionTable::Index::const_iterator SessionTable::find_first(Identity identity) const {
  const SessionRecord first{.identity = std::move(identity)};
  return index_.lower_bound(&first);
}

void SessionTable::visit_sessions(const std::function<void(const SessionRecord&)>& visitor) const {
  for (const SessionRecord* session : index_) {
    if (!session->lacks_proof()) visitor(*session);
  }
}

void SessionTable::visit_daemons(const std::function<void(const SessionRecord&)>& visitor) const {
  for (auto entry = find_first({.kind = Kind::kDaemon}); entry != index_.end(); ++entry) visitor(**entry);
}

void SessionTable::visit_client_sessions(std::string_view client_name,
                                         const std::function<void(const SessionRecord&)>& visitor) const {
  auto entry = find_first({.name = std::string(client_name)});
  for (; entry != index_.end() && (*entry)->identity.name == client_name; ++entry) visitor(**entry);
}

std::string SessionTable::describe_feature_gap(FeatureMask features) const {
  const auto describe_gap = [features](const Identity& identity) {
    const auto feature = static_cast<size_t>(std::countr_zero(features & ~identity.features));
    return fmt::format("{} at {} lacks the feature {}", describe_identity(identity), format_address(identity.address),
                       feature < kFeatureNames.size() ? kFeatureNames[feature] : "of a later release");
  };
  for (const SessionRecord* session : index_) {
    if ((features & ~session->identity.features) == 0 || !is_authorized(*session)) continue;
    // An agent or a rack's relay may invent a session, or keep one whose credential has been revoked.
    if (!context_.get_records().find_record(make_identity_key(session->identity))) continue;
    const std::string& relay_name = session->relay_name;
    return (relay_name.empty() ? "" : fmt::format("behind relay {}, ", relay_name)) + describe_gap(session->identity);
  }
  for (const auto& [id, downstream] : context_.downstreams) {
    const bool has_gap = (features & ~downstream->identity.features) != 0;
    if (has_gap && downstream->phase == Downstream::Phase::kAdmitted) return describe_gap(downstream->identity);
  }
  return "";
}

void SessionTable::list_sessions(const std::string& client_name, pb::RelayAnswer& answer) const {
  for (auto entry = find_first({.name = client_name}); entry != index_.end(); ++entry) {
    const SessionRecord& session = **entry;
    if (!client_name.empty() && session.identity.name != client_name) return;
    if (is_authorized(session) && !try_list_session(session, answer)) return;
  }
}

std::string_view SessionTable::find_misplaced_host(const SessionRecord& session) const {
  const Identity& identity = session.identity;
  const std::string_view host = session.agent_host.empty() ? identity.host : session.agent_host;
  if (identity.is_daemon() || host.empty()) return {};
  const auto* client = map::find_decoded<fb::Client>(context_.get_records(), map::make_client_key(identity.name));
  const bool is_misplaced = client != nullptr && map::is_located_elsewhere(*client, identity.instance_id, host);
  return is_misplaced && is_authorized(session) ? host : std::string_view();
}

const SessionRecord* SessionTable::find_session(uint64_t id) const {
  const auto entry = sessions_by_id_.find(id);
  return entry == sessions_by_id_.end() ? nullptr : entry->second;
}

}  // namespace clustermap::feed
