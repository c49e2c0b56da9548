#pragma once

#include <functional>
#include <set>
#include <unordered_map>

#include "feed/notice_limiter.h"
#include "feed/publisher/rack_index.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::feed {

// The daemons and clients of a publisher's subtree, as its downstreams report them. Passes each change to the upstream.
class SessionTable {
 public:
  SessionTable(PublisherContext& context, const RackIndex& racks) : context_(context), racks_(racks) {}

  // For a daemon or a client that is itself the downstream.
  void add_direct_session(Downstream& downstream);
  // Returns `malformed`, `forbidden` for an invalid proof, or `overloaded` if the sender exceeds its limit of sessions.
  Status apply_report(Downstream& forwarder, const pb::DownstreamReport& report);
  void remove_sessions(Downstream& downstream);
  // Does not count an epoch that may be of another branch, or that the daemon's agent may not report.
  void record_held_epoch(SessionRecord& daemon, EpochNumber epoch);
  // Counts the claims of `epoch` that have become valid, as when the publisher has caught up. An agent sends each once.
  void recheck_held_epochs(EpochNumber epoch);
  // Drops a notice above the daemon's rate limit, or one that its agent or relay may not send.
  void forward_notice(const SessionRecord& daemon, const pb::DaemonNotice& notice);
  // Call it periodically, so that the upstream also learns of a session that sends nothing.
  void verify_deferred_proofs();

  // `visitor` must not change the table. All include sessions that the agent may not speak for, but the first omits
  // those that lack a proof.
  void visit_sessions(const std::function<void(const SessionRecord&)>& visitor) const;
  void visit_daemons(const std::function<void(const SessionRecord&)>& visitor) const;
  void visit_client_sessions(std::string_view client_name,
                             const std::function<void(const SessionRecord&)>& visitor) const;
  // The downstreams that lead to the daemon, if it can be asked for a beacon.
  std::set<DownstreamId> find_beacon_routes(DaemonId daemon_id) const;
  // At the relay of a rack: the downstreams whose daemons the map now places in another rack.
  std::vector<Downstream*> list_foreign_downstreams() const;
  // Describes a subscriber, an agent or a relay below this one that lacks one of `features`, or returns an empty
  // string.
  std::string describe_feature_gap(FeatureMask features) const;
  // Lists the sessions of `client_name`, or of everyone if it is empty, up to a limit.
  void list_sessions(const std::string& client_name, pb::RelayAnswer& answer) const;
  // Returns the host of a client's agent or hello if its assignment names another, and otherwise an empty string.
  std::string_view find_misplaced_host(const SessionRecord& session) const;
  // Returns null if the session has ended.
  const SessionRecord* find_session(uint64_t id) const;
  uint64_t get_last_id() const { return last_id_; }
  // Call it at least once per second.
  void record_activity(TimePoint now) { stall_detector_.record_activity(now); }

 private:
  // Clients by name, then daemons by id.
  struct Order {
    using is_transparent = void;
    bool operator()(const SessionRecord* left, const SessionRecord* right) const;
  };
  using Index = std::set<SessionRecord*, Order>;

  TimePoint find_origin_time(const Downstream& sender, const pb::DaemonNotice& notice) const;
  Status add_attached_session(Downstream& forwarder, const pb::DownstreamReport::Subscriber& attached);
  void add_session(Downstream& downstream, uint64_t sender_id, SessionRecord session);
  void remove_session(Downstream& downstream, uint64_t sender_id);
  Status check_proof(const Identity& agent, const pb::SessionProof& proof, SessionRecord& session) const;
  // Verifies a deferred proof once the map permits that, and reports the session upstream if it is valid.
  bool is_authorized(const SessionRecord& session) const;
  Index::const_iterator find_first(Identity identity) const;

  PublisherContext& context_;
  const RackIndex& racks_;
  Index index_;
  std::unordered_map<uint64_t, const SessionRecord*> sessions_by_id_;
  std::map<std::string, size_t> relay_session_counts_;  // By name, over all connections of a relay.
  NoticeLimiter notice_limiter_;
  StallDetector stall_detector_;
  uint64_t last_id_ = 0;
};

// Returns `malformed` for a name that `forwarder` may not report.
Status replace_metrics(Downstream& forwarder, const google::protobuf::Map<std::string, double>& metrics);
// Describes `session` to an upstream relay.
pb::DownstreamReport::Subscriber encode_attachment(const SessionRecord& session);

}  // namespace clustermap::feed
