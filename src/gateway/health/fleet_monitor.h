#pragma once

#include <map>
#include <set>
#include <span>
#include <unordered_map>

#include "base/ids.h"
#include "base/record_reader.h"
#include "gateway/health/flap_detector.h"
#include "gateway/health/warning.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::gateway {

// Finds the members of which a relay process has not answered a query.
class RelayProcessCounter {
 public:
  // Call once for each process.
  void add_answer(MemberId member_id, const pb::RelayAnswer& answer);
  bool has_all_answers(MemberId member_id) const;
  // These omit the members that are unreachable or do not vote, which have their own warnings.
  std::set<MemberId> list_silent_members(const pb::ReplicaStatus& status) const;
  std::set<MemberId> list_stale_members(const pb::ReplicaStatus& status) const;

 private:
  struct Counts {
    uint32_t answer_count = 0;
    uint32_t expected_count = 1;
    uint32_t stale_count = 0;
  };

  std::map<MemberId, Counts> counts_;
};

// Compares the relays and the agents of the map with those that the relay processes report as working.
class FleetMonitor {
 public:
  using Answers = std::span<const pb::RelayAnswer* const>;

  // Call it before each metrics poll, once per second, with the latest answer of each process.
  void update_warnings(const RecordReader& records, Answers answers, const std::set<MemberId>& silent_member_ids = {},
                       const std::set<MemberId>& stale_member_ids = {});
  // A relay process of that member has answered with a new nonce. A restart can be too short to miss a poll.
  void record_restart(MemberId member_id) { member_flaps_.record_failure(member_id); }
  // Whether a relay of the map was absent or stale in the latest poll.
  bool has_relay_failure() const { return !relay_failures_.empty(); }
  const std::vector<Warning>& get_relay_warnings() const { return relay_warnings_; }
  // By the name of each connected relay: see net::count_remaining_days().
  const std::map<std::string, int>& get_certificate_day_counts() const { return certificate_day_counts_; }
  const std::optional<Warning>& get_agent_warning() const { return agent_warning_; }
  const std::optional<Warning>& get_attachment_warning() const { return attachment_warning_; }

 private:
  // By the hash of the name: the first of the consecutive polls in which it was not working.
  using FailurePolls = std::unordered_map<uint64_t, uint64_t>;

  void check_relays(const RecordReader& records, Answers answers);
  void check_members(const std::set<MemberId>& silent_member_ids, const std::set<MemberId>& stale_member_ids);
  void check_agents(const RecordReader& records, Answers answers);
  void check_attachments(Answers answers);
  // Copies the entry of `name_hash` from `previous` to `current`, or starts one. Returns whether it is old enough.
  bool record_failure(uint64_t name_hash, const FailurePolls& previous, FailurePolls& current) const;

  uint64_t poll_count_ = 0;
  FailurePolls relay_failures_;
  FailurePolls member_failures_;  // By member id.
  FailurePolls agent_failures_;
  FlapDetector relay_flaps_;
  FlapDetector member_flaps_;
  FlapDetector agent_flaps_;
  std::vector<Warning> relay_warnings_;
  std::map<std::string, int> certificate_day_counts_;
  std::optional<Warning> agent_warning_;
  uint64_t unattached_poll_count_ = 0;  // Consecutive ones.
  std::optional<Warning> attachment_warning_;
};

}  // namespace clustermap::gateway
