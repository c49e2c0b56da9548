#pragma once

#include <functional>

#include "feed/publisher/downstream.h"
#include "protocol/claims.pb.h"
#include "protocol/epoch.pb.h"
#include "records/epoch_state.h"

namespace clustermap::feed {

// What feeds a publisher: a replica or another publisher. It calls Publisher::handle_snapshot(), handle_delta() and
// handle_upstream_status() as its state changes. No function calls back before it returns.
class Upstream {
 public:
  using HistoryHandler = std::function<void(Result<pb::HistoryPage>)>;
  using VerdictHandler = std::function<void(const std::string& refusal)>;

  virtual ~Upstream() = default;

  // All published sections. Its epoch never decreases.
  virtual const EpochState& get_state() const = 0;
  // get_state() has every command that was acknowledged before this time.
  virtual TimePoint get_confirmation_time() const = 0;
  virtual bool is_stale() const = 0;
  // The newest epoch after get_state() that this node has but may not publish yet, or nullptr.
  virtual const EpochState* get_withheld_state() const { return nullptr; }
  // As get_confirmation_time(), for get_withheld_state().
  virtual TimePoint get_withheld_confirmation_time() const { return kNeverConfirmed; }
  // Whether a read barrier that started at `start_time` can still add to get_state() or get_withheld_state().
  virtual bool expects_read_barrier(TimePoint /*start_time*/) const { return !is_stale(); }
  // A member waits for the claims of subscribers before it votes.
  virtual bool is_listening() const { return false; }
  // An epoch that a subscriber is known to have held, and that this node has lost; or 0.
  virtual EpochNumber get_lost_epoch() const { return 0; }
  // The Unix time by the clocks of a majority, or nullopt if it is unknown.
  virtual std::optional<int64_t> find_cluster_time_ms() const { return std::nullopt; }
  // The member at the top of the tree, or 0 if it is unknown.
  virtual MemberId get_member_id() const = 0;
  // Calls `on_done` once get_confirmation_time() has reached the time of this call, or that has failed.
  virtual void wait_for_read_barrier(std::function<void()> on_done) = 0;
  // Calls `on_done` with AccessVerdict.refusal, which is empty if get_state() and get_withheld_state() must decide.
  // Returns false instead if no node with a newer epoch can be asked.
  virtual bool try_request_verdict(const pb::AccessQuery& /*query*/, const VerdictHandler& /*on_done*/) {
    return false;
  }
  // Calls `on_done` exactly once.
  virtual void read_history(const pb::HistoryQuery& query, HistoryHandler on_done) = 0;

  virtual void report_attachment(const SessionRecord& session) = 0;
  virtual void report_held_epoch(const SessionRecord& daemon) = 0;
  virtual void report_detachment(const SessionRecord& session) = 0;
  virtual void forward_notice(const SessionRecord& daemon, const pb::DaemonNotice& notice) = 0;
  virtual void report_daemon_delays(const pb::DaemonDelays& delays) = 0;
  virtual void report_claims(const pb::ClaimReport& /*report*/) {}
  virtual void report_agent_statuses(const pb::AgentStatuses& statuses) = 0;
  // Called only after Publisher::set_feed_path() with an issuer. The answer is for
  // Publisher::handle_agent_credential().
  virtual void request_agent_credential(const pb::AgentKey& /*key*/) {}
};

}  // namespace clustermap::feed
