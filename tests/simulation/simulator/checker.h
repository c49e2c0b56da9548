#pragma once

#include <set>

#include "base/generation.h"
#include "simulator/machine.h"

namespace clustermap::simulation {

inline constexpr std::string_view kBootstrapKey = "t/bootstrap";
inline constexpr std::string_view kGeneration = "1 0123456789abcdef0123456789abcdef";

// Checks safety after every step, against the first observation of each fact and a sequential model of the records.
// A failed check throws a Violation.
class Checker {
 public:
  Checker(Cluster& cluster, pb::PaxosConfiguration configuration);

  void check_machine(const Machine& machine);
  // The most advanced synced log of every majority has the last chosen entry. Members that lost data do not count.
  void check_durability() const;
  void check_epoch(MemberId member_id, const EpochState& state);
  void check_acknowledgement(const pb::Command& command, const pb::CommandResult& result) const;
  // The worker of `member_id` has computed `response`. Two members must have done so before it is installed.
  void record_response(MemberId member_id, const std::string& response) { witness_ids_[response].insert(member_id); }
  // The request must never get a result.
  void record_refusal(const std::string& request_id);

  // For scenarios that leave the fault model: from now on, members may choose different histories.
  void allow_history_loss() { allows_history_loss_ = true; }
  // For scenarios with a false claim.
  void allow_stops() { allows_stops_ = true; }
  bool allows_history_loss() const { return allows_history_loss_; }

  // The latest chosen configuration.
  const pb::PaxosConfiguration& get_configuration() const { return configuration_; }
  EpochNumber get_published_epoch() const {
    return epoch_hashes_.empty() ? EpochNumber{} : epoch_hashes_.rbegin()->first;
  }
  CommandIndex get_result_count() const { return results_.size(); }

 private:
  void check_chosen_entries(const Machine& machine);
  void check_results(const Machine& machine);
  void apply_result(pb::CommandResult result);

  Cluster& cluster_;
  bool allows_history_loss_ = false;
  bool allows_stops_ = false;
  pb::PaxosConfiguration configuration_;
  std::vector<std::optional<uint64_t>> chosen_hashes_;  // Unknown if trimmed before it was observed.
  std::vector<pb::CommandResult> results_;
  std::map<CommandIndex, std::string> result_chain_hashes_;
  std::set<std::string> finished_request_ids_;             // Refused, or with a result.
  std::map<std::string, std::set<MemberId>> witness_ids_;  // By response.
  Records records_;
  std::map<EpochNumber, Records> epoch_records_;
  std::map<EpochNumber, std::string> epoch_hashes_;
};

}  // namespace clustermap::simulation
