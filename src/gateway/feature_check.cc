#include "gateway/feature_check.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;
using GapHandler = std::function<void(Result<std::string>)>;

class FeatureCollector final : public RelayQueries::Collector {
 public:
  FeatureCollector(std::set<RelayQueries::ProcessId> processes, GapHandler on_done)
      : awaited_processes_(std::move(processes)), on_done_(std::move(on_done)) {}

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    awaited_processes_.erase(process_id);
    if (answer.feature_gap().empty()) return false;
    on_done_(answer.feature_gap());
    return true;
  }

  // The minimum wait is for a relay process that started after the last poll.
  bool check_completion(net::Clock::duration elapsed_time) override {
    if (elapsed_time < 75ms || (!awaited_processes_.empty() && elapsed_time < 3s)) return false;
    on_done_(awaited_processes_.empty()
                 ? Result<std::string>()
                 : Error{ErrorCode::kUnavailable, "a relay did not list its subscribers' features within 3 s"});
    return true;
  }

 private:
  std::set<RelayQueries::ProcessId> awaited_processes_;
  GapHandler on_done_;
};

}  // namespace

void find_feature_gap(RelayQueries& relays, const std::string& principal, FeatureMask features,
                      const GapHandler& on_done) {
  pb::RelayQuery query;
  query.set_required_features(features);
  const Status status =
      relays.start_query(principal, query, std::make_unique<FeatureCollector>(relays.get_processes(), on_done));
  if (!status) on_done(status.error());
}

}  // namespace clustermap::gateway
