#include "gateway/commands/relay_release_check.h"

#include <fmt/ranges.h>

#include "gateway/responses.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

constexpr auto kAnswerTimeout = 3s;
// A member that has just started reaches the others within this time.
constexpr auto kMemberTimeout = 500ms;
// A relay of the map that is absent for this long has been stopped, rather than being in a failover.
constexpr auto kAbsentRelayTimeout = 2s;
// The parents' reports and health still name a relay's previous process for up to 3 s.
constexpr auto kOutdatedReportTimeout = 4s;

class ReleaseCollector final : public RelayQueries::Collector {
 public:
  ReleaseCollector(const ReplicaClient& replica, const HealthMonitor& health, std::function<void(Status)> on_done)
      : replica_(replica), health_(health), on_done_(std::move(on_done)) {}

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    answers_[process_id] = answer;
    return false;
  }

  bool check_completion(net::Clock::duration elapsed_time) override {
    const std::optional<Status> verdict = find_verdict(elapsed_time);
    if (verdict) on_done_(*verdict);
    return verdict.has_value();
  }

 private:
  std::optional<Status> find_verdict(net::Clock::duration elapsed_time) const {
    std::vector<const pb::RelayAnswer*> answers;
    RelayProcessCounter counter;
    for (const auto& [id, answer] : answers_) {
      answers.push_back(&answer);
      counter.add_answer(id.first, answer);
    }
    FleetMonitor fleet;
    fleet.update_warnings(replica_.get_state().records, answers);
    // Health also has a relay that has just fallen silent, and may still be running.
    std::set<std::string> messages;
    for (const auto& warnings : {fleet.get_relay_warnings(), health_.get_warnings()}) {
      for (const Warning& warning : warnings) {
        if (warning.code() == "relay_outdated") messages.insert(warning.message());
      }
    }
    if (!messages.empty()) {
      if (elapsed_time < kOutdatedReportTimeout) return std::nullopt;
      return Error{ErrorCode::kUpgradeBlocked,
                   fmt::format("{}; upgrade or stop each of them", fmt::join(messages, "; "))};
    }

    const pb::ReplicaStatus& status = replica_.get_status();
    for (const pb::ReplicaStatus::Member& member : status.members()) {
      if (member.reachable()) continue;
      if (elapsed_time < kMemberTimeout) return std::nullopt;
      return Error{ErrorCode::kUpgradeBlocked,
                   fmt::format("member {} is unreachable; start it or remove it", member.id())};
    }
    std::set<MemberId> silent_member_ids = counter.list_silent_members(status);
    silent_member_ids.merge(health_.list_silent_gateways());
    if (!status.quorum() || !silent_member_ids.empty()) {
      if (elapsed_time < kAnswerTimeout) return std::nullopt;
      if (!status.quorum()) return make_no_quorum_error();
      return Error{
          ErrorCode::kUnavailable,
          fmt::format("a relay process or the gateway of member {} did not report the relays' releases within {} s",
                      uint32_t{*silent_member_ids.begin()}, kAnswerTimeout.count())};
    }
    if (fleet.has_relay_failure() && elapsed_time < kAbsentRelayTimeout) return std::nullopt;
    return Status();
  }

  const ReplicaClient& replica_;
  const HealthMonitor& health_;
  std::function<void(Status)> on_done_;
  std::map<RelayQueries::ProcessId, pb::RelayAnswer> answers_;
};

}  // namespace

void check_relay_releases(const ReplicaClient& replica, RelayQueries& relays, const HealthMonitor& health,
                          const std::string& principal, const std::function<void(Status)>& on_done) {
  pb::RelayQuery query;
  query.set_metrics(true);
  const Status status =
      relays.start_query(principal, query, std::make_unique<ReleaseCollector>(replica, health, on_done));
  if (!status) on_done(status);
}

}  // namespace clustermap::gateway
