#pragma once

#include <map>

#include "feed/freshness.h"
#include "records/epoch_state.h"

namespace clustermap::agent {

// Chooses the part of the map that an agent subscribes to: the union of what its subscribers take. A need outlasts its
// subscriber by kRetention, so that one which restarts is served at once, also while the host is cut off.
class InterestPolicy {
 public:
  static constexpr feed::Duration kRetention = std::chrono::minutes(10);

  // What the attached subscribers and the pending admissions need now.
  struct Needs {
    std::vector<std::string_view> attached_client_names{};
    std::vector<std::string_view> applicant_names{};  // Their records decide whether they are admitted.
    bool needs_whole_map = false;
  };

  explicit InterestPolicy(std::string host) : host_(std::move(host)) {}

  // The previous process has needed all that its cache has.
  void record_cached_map(const EpochState& state, feed::TimePoint now);
  // `held` is the agent's newest epoch. Returns null for the whole map.
  InterestPtr choose_interest(const Needs& needs, const EpochState& held, feed::TimePoint now);

 private:
  bool is_storage_host(const RecordReader& records, feed::TimePoint now);

  std::string host_;
  std::map<std::string, feed::TimePoint, std::less<>> client_expiry_times_;
  feed::TimePoint whole_map_expiry_time_;
  bool is_storage_host_ = false;
  feed::TimePoint storage_check_time_;
};

}  // namespace clustermap::agent
