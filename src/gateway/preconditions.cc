#include "gateway/preconditions.h"

#include <fmt/format.h>

#include <sstream>

#include "base/features.h"
#include "gateway/responses.h"
#include "module/abi.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;
using StatusHandler = std::function<void(Status)>;

Error make_unsafe_error(std::string_view risk) {
  return {ErrorCode::kUnsafeChange, fmt::format("{}; set \"force\": true to proceed", risk)};
}

// Finds a subscriber or a relay that a new feature would disconnect.
class FeatureCollector final : public RelayQueries::Collector {
 public:
  FeatureCollector(std::set<RelayQueries::ProcessId> processes, StatusHandler on_done)
      : awaited_processes_(std::move(processes)), on_done_(std::move(on_done)) {}

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    awaited_processes_.erase(process_id);
    if (answer.feature_gap().empty()) return false;
    on_done_(make_unsafe_error(answer.feature_gap() + ", and would be disconnected until it is upgraded"));
    return true;
  }

  // The minimum wait is for a relay process that started after the last poll.
  bool check_completion(net::Clock::duration elapsed_time) override {
    if (elapsed_time < 75ms || (!awaited_processes_.empty() && elapsed_time < 3s)) return false;
    on_done_(awaited_processes_.empty()
                 ? Status()
                 : Error{ErrorCode::kUnavailable, "a relay did not list its subscribers' features within 3 s"});
    return true;
  }

 private:
  std::set<RelayQueries::ProcessId> awaited_processes_;
  StatusHandler on_done_;
};

void check_features(Services& services, FeatureMask features, const StatusHandler& on_done) {
  if (features == 0) return on_done({});
  pb::RelayQuery query;
  query.set_required_features(features);
  const Status status =
      services.relays.start_query(query, std::make_unique<FeatureCollector>(services.relays.get_processes(), on_done));
  if (!status) on_done(status);
}

void check_risks(Services& services, pb::ControllerQuery query, StatusHandler on_done) {
  if (query.stopped_ids().empty() && query.destroyed_ids().empty()) return on_done({});
  // The controller must know every daemon that an acknowledged command has withdrawn.
  services.quorum_gate.wait_for_read_barrier(
      [&services, query = std::move(query), on_done = std::move(on_done)](bool is_current) {
        if (!is_current) return on_done(make_no_quorum_error());
        services.controller.start_query(query, [on_done](Result<pb::ControllerAnswer> answer) {
          if (!answer) return on_done(answer.error());
          if (answer->risks().empty()) return on_done({});
          on_done(make_unsafe_error(
              fmt::format("by the daemons' status reports this is not safe ({})", fmt::join(answer->risks(), "; "))));
        });
      });
}

}  // namespace

bool needs_current_records(std::string_view text) {
  return text.find(static_cast<char>(abi::Precondition::kCurrentRecords)) != std::string_view::npos;
}

void check_preconditions(Services& services, std::string_view text, bool reserves_daemons, StatusHandler on_done) {
  FeatureMask features = 0;
  pb::ControllerQuery query;
  query.set_reserves_daemons(reserves_daemons);
  std::istringstream stream{std::string(text)};
  char kind = 0;
  for (uint32_t number = 0; stream >> kind >> number;) {
    switch (static_cast<abi::Precondition>(kind)) {
      case abi::Precondition::kFeatureSupported:
        features |= to_mask(static_cast<Feature>(number % 64));
        break;
      case abi::Precondition::kSafeToStop:
        query.add_stopped_ids(number);
        break;
      case abi::Precondition::kSafeToErase:
        query.add_destroyed_ids(number);
        break;
      case abi::Precondition::kCurrentRecords:
        break;
    }
  }
  check_features(services, features,
                 [&services, query = std::move(query), on_done = std::move(on_done)](Status status) {
                   status ? check_risks(services, query, on_done) : on_done(std::move(status));
                 });
}

}  // namespace clustermap::gateway
