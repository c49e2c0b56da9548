#include "gateway/feature_check.h"

#include <fmt/format.h>

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;
using GapHandler = std::function<void(Result<std::string>)>;

class FeatureCollector final : public RelayQueries::Collector {
 public:
  FeatureCollector(const RelayQueries& relays, GapHandler on_done)
      : relays_(relays), awaited_processes_(relays.get_processes()), on_done_(std::move(on_done)) {}

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    awaited_processes_.erase(process_id);
    if (answered_processes_.insert(process_id).second) counter_.add_answer(process_id.first, answer);
    if (answer.feature_gap().empty()) return false;
    on_done_(answer.feature_gap());
    return true;
  }

  // The minimum wait is for a relay process that started after the last poll.
  bool check_completion(net::Clock::duration elapsed_time) override {
    std::set<MemberId> silent_member_ids = relays_.list_feeding_members();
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
  std::set<RelayQueries::ProcessId> awaited_processes_;
  std::set<RelayQueries::ProcessId> answered_processes_;
  RelayProcessCounter counter_;
  GapHandler on_done_;
};

}  // namespace

void find_feature_gap(RelayQueries& relays, const std::string& principal, FeatureMask features,
                      const GapHandler& on_done) {
  pb::RelayQuery query;
  query.set_required_features(features);
  const Status status = relays.start_query(principal, query, std::make_unique<FeatureCollector>(relays, on_done));
  if (!status) on_done(status.error());
}

}  // namespace clustermap::gateway
