#include "gateway/commands/feature_check.h"

#include <fmt/format.h>

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;
using GapHandler = std::function<void(Result<std::string>)>;

class FeatureCollector final : public RelayQueries::Collector {
 public:
  FeatureCollector(const RelayQueries& relays, const ReplicaClient& replica, GapHandler on_done)
      : relays_(relays), replica_(replica), awaited_processes_(relays.get_processes()), on_done_(std::move(on_done)) {}

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    awaited_processes_.erase(process_id);
    if (answered_processes_.insert(process_id).second) counter_.add_answer(process_id.first, answer);
    leader_reachable_ids_.insert(answer.leader_reachable_ids().begin(), answer.leader_reachable_ids().end());
    if (answer.feature_gap().empty()) return false;
    on_done_(answer.feature_gap());
    return true;
  }

  // The minimum wait is for a relay process that started after the last poll.
  bool check_completion(net::Clock::duration elapsed_time) override {
    std::set<MemberId> silent_member_ids = relays_.list_feeding_members();
    // The subscribers of a member stay with it while only its link to this member is cut.
    for (const pb::ReplicaStatus::Member& member : replica_.get_status().members()) {
      if (!member.reachable() && leader_reachable_ids_.contains(member.id())) silent_member_ids.insert(member.id());
    }
    std::erase_if(silent_member_ids, [this](MemberId member_id) { return counter_.has_all_answers(member_id); });
    for (const auto& [member_id, connection_id] : awaited_processes_) silent_member_ids.insert(member_id);
    if (elapsed_time < 75ms || (!silent_member_ids.empty() && elapsed_time < 3s)) return false;
    on_done_(silent_member_ids.empty()
                 ? Result<std::string>()
                 : Error{ErrorCode::kUnavailable,
                         fmt::format("a relay process of member {} did not list its subscribers' features within 3 s",
                                     uint32_t{*silent_member_ids.begin()})});
    return true;
  }

 private:
  const RelayQueries& relays_;
  const ReplicaClient& replica_;
  std::set<MemberId> leader_reachable_ids_;
  std::set<RelayQueries::ProcessId> awaited_processes_;
  std::set<RelayQueries::ProcessId> answered_processes_;
  RelayProcessCounter counter_;
  GapHandler on_done_;
};

}  // namespace

void find_feature_gap(RelayQueries& relays, const ReplicaClient& replica, const std::string& principal,
                      FeatureMask features, const GapHandler& on_done) {
  pb::RelayQuery query;
  query.set_required_features(features);
  const Status status =
      relays.start_query(principal, query, std::make_unique<FeatureCollector>(relays, replica, on_done));
  if (!status) on_done(status.error());
}

}  // namespace clustermap::gateway
