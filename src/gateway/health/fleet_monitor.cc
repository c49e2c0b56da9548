#include "gateway/health/fleet_monitor.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include "feed/name_hash.h"
#include "feed/subtree_report.h"
#include "map/keys.h"
#include "protocol/release.h"

namespace clustermap::gateway {
namespace {

// A failover or a restart takes less.
constexpr uint64_t kMinFailedPollCount = 9;
constexpr uint64_t kPollsPerAgentCheck = 3;
constexpr size_t kMaxListedNames = 5;

// Counts names, and keeps the first few.
class NameSample {
 public:
  void add_name(std::string_view name) {
    if (++count_ <= kMaxListedNames) names_.push_back(name);
  }
  size_t get_count() const { return count_; }
  std::string format_names() const {
    return fmt::format("{}{}", fmt::join(names_, ", "), count_ > names_.size() ? ", ..." : "");
  }

 private:
  size_t count_ = 0;
  std::vector<std::string_view> names_;
};

void visit_names(const RecordReader& records, std::string_view prefix, const auto& visitor) {
  records.scan_records(prefix, prefix, [&](std::string_view key, std::string_view /*value*/) {
    const std::string_view name = key.substr(prefix.size());
    visitor(name, feed::hash_name(name));
    return true;
  });
}

Warning make_unreachable_warning(std::string_view name) {
  return make_warning(
      "relay_unreachable", fmt::format("relay {} is not connected or is silent", name),
      fmt::format("start it, read its log, and check that its certificate has this name; if it is retired, "
                  "run `clustermapctl relay remove {}`",
                  name));
}

Warning make_stale_warning(std::string_view name) {
  return make_warning("relay_stale", fmt::format("relay {} is connected, but stale", name),
                      "check its load, its log and the network to its upstream; `clustermapctl session list` shows "
                      "the subscribers that it still feeds");
}

}  // namespace

void RelayProcessCounter::add_answer(MemberId member_id, const pb::RelayAnswer& answer) {
  Counts& counts = counts_[member_id];
  ++counts.answer_count;
  counts.expected_count = std::max(counts.expected_count, answer.member_process_count());
  if (answer.is_stale()) ++counts.stale_count;
}

bool RelayProcessCounter::has_all_answers(MemberId member_id) const {
  const auto entry = counts_.find(member_id);
  return entry != counts_.end() && entry->second.answer_count >= entry->second.expected_count;
}

std::set<MemberId> RelayProcessCounter::list_silent_members(const pb::ReplicaStatus& status) const {
  std::set<MemberId> member_ids;
  for (const pb::ReplicaStatus::Member& member : status.members()) {
    if (is_voting(member) && !has_all_answers(member.id())) member_ids.insert(member.id());
  }
  return member_ids;
}

std::set<MemberId> RelayProcessCounter::list_stale_members(const pb::ReplicaStatus& status) const {
  std::set<MemberId> member_ids;
  for (const pb::ReplicaStatus::Member& member : status.members()) {
    const auto entry = counts_.find(member.id());
    if (is_voting(member) && entry != counts_.end() && entry->second.stale_count > 0) member_ids.insert(member.id());
  }
  return member_ids;
}

void FleetMonitor::update_warnings(const RecordReader& records, Answers answers,
                                   const std::set<MemberId>& silent_member_ids,
                                   const std::set<MemberId>& stale_member_ids) {
  ++poll_count_;
  check_relays(records, answers);
  check_members(silent_member_ids, stale_member_ids);
  check_attachments(answers);
  if (poll_count_ % kPollsPerAgentCheck == 1 && poll_count_ > 1) check_agents(records, answers);
}

bool FleetMonitor::record_failure(uint64_t name_hash, const FailurePolls& previous, FailurePolls& current) const {
  const auto entry = previous.find(name_hash);
  const uint64_t first_poll = current[name_hash] = entry == previous.end() ? poll_count_ : entry->second;
  return poll_count_ - first_poll >= kMinFailedPollCount;
}

void FleetMonitor::check_relays(const RecordReader& records, Answers answers) {
  std::map<uint64_t, pb::FleetStatus::Relay> relays;
  for (const pb::RelayAnswer* answer : answers) {
    for (const pb::FleetStatus::Relay& relay : answer->fleet_status().relays()) feed::merge_relay_status(relays, relay);
  }
  const FailurePolls previous_failures = std::exchange(relay_failures_, {});
  relay_warnings_.clear();
  certificate_day_counts_.clear();
  relay_flaps_.start_poll();
  visit_names(records, map::kRelayPrefix, [&](std::string_view name, uint64_t hash) {
    const auto entry = relays.find(hash);
    const bool is_connected = entry != relays.end();
    if (is_connected) {
      if (is_earlier_release(entry->second.release(), std::string(get_release()))) {
        relay_warnings_.push_back(make_warning("relay_outdated", fmt::format("relay {} runs an earlier release", name),
                                               "upgrade or stop it"));
      }
      certificate_day_counts_.emplace(name, entry->second.certificate_day_count());
      check_expiry(entry->second.certificate_day_count(), fmt::format("the certificate of relay {}", name),
                   "run `clustermapd certificate issue` and replace its identity file; no restart is needed",
                   relay_warnings_);
      if (entry->second.has_reload_error()) {
        relay_warnings_.push_back(
            make_reload_warning(fmt::format("relay {} cannot load a TLS file, which its log names", name)));
      }
    } else {
      relay_flaps_.record_failure(hash);
    }
    if ((!is_connected || entry->second.stale()) && record_failure(hash, previous_failures, relay_failures_)) {
      relay_warnings_.push_back(is_connected ? make_stale_warning(name) : make_unreachable_warning(name));
    } else if (relay_flaps_.is_flapping(hash)) {
      relay_warnings_.push_back(make_warning("relay_unreachable", fmt::format("relay {} disconnects repeatedly", name),
                                             "read its log, and check the network to its upstream"));
    }
  });
}

void FleetMonitor::check_members(const std::set<MemberId>& silent_member_ids,
                                 const std::set<MemberId>& stale_member_ids) {
  const FailurePolls previous_failures = std::exchange(member_failures_, {});
  member_flaps_.start_poll();
  for (const uint64_t member_id : member_flaps_.list_flapping_ids()) {
    relay_warnings_.push_back(make_warning("relay_unreachable",
                                           fmt::format("a relay process of member {} restarts repeatedly", member_id),
                                           "find `role_exited` in that member's log"));
    relay_warnings_.back().set_member_id(static_cast<uint32_t>(member_id));
  }
  for (const uint32_t member_id : silent_member_ids) {
    if (!record_failure(member_id, previous_failures, member_failures_)) continue;
    relay_warnings_.push_back(
        make_warning("relay_unreachable", fmt::format("a relay process of member {} is silent", member_id),
                     "read that member's log and restart it; until then, the process feeds no subscriber"));
    relay_warnings_.back().set_member_id(member_id);
  }
  for (const uint32_t member_id : stale_member_ids) {
    if (!record_failure(member_id, previous_failures, member_failures_)) continue;
    relay_warnings_.push_back(
        make_warning("relay_stale", fmt::format("a relay process of member {} is stale", member_id),
                     "unless another warning names the cause, read that member's log and restart it"));
    relay_warnings_.back().set_member_id(member_id);
  }
}

void FleetMonitor::check_attachments(Answers answers) {
  pb::FleetStatus sum;
  for (const pb::RelayAnswer* answer : answers) feed::merge_unattached_subscribers(sum, answer->fleet_status());
  unattached_poll_count_ = sum.unattached_count() == 0 ? 0 : unattached_poll_count_ + 1;
  attachment_warning_.reset();
  if (unattached_poll_count_ <= kMinFailedPollCount) return;
  std::string example = sum.unattached_example();
  // A warning must be valid UTF-8, which a relay's text need not be.
  std::ranges::replace_if(example, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  attachment_warning_ = make_warning(
      "subscribers_unattached",
      fmt::format("{} subscribers cannot use their host's agent, and each holds a copy of the map, such as {}",
                  sum.unattached_count(), example),
      "remove that cause; the subscribers then attach by themselves");
}

void FleetMonitor::check_agents(const RecordReader& records, Answers answers) {
  absl::flat_hash_set<uint64_t> fresh_hashes;
  for (const pb::RelayAnswer* answer : answers) {
    fresh_hashes.insert(answer->agent_hashes().begin(), answer->agent_hashes().end());
  }
  const FailurePolls previous_failures = std::exchange(agent_failures_, {});
  NameSample failed_hosts;
  size_t agent_count = 0;
  agent_flaps_.start_poll(kPollsPerAgentCheck);
  visit_names(records, map::kAgentPrefix, [&](std::string_view host, uint64_t hash) {
    ++agent_count;
    const bool has_failed = !fresh_hashes.contains(hash);
    if (has_failed) agent_flaps_.record_failure(hash);
    if ((has_failed && record_failure(hash, previous_failures, agent_failures_)) || agent_flaps_.is_flapping(hash)) {
      failed_hosts.add_name(host);
    }
  });
  agent_warning_.reset();
  if (failed_hosts.get_count() == 0) return;
  agent_warning_ = make_warning(
      "agents_unavailable",
      fmt::format("{} of {} agents are not connected, silent or stale: {}", failed_hosts.get_count(), agent_count,
                  failed_hosts.format_names()),
      "start clustermap-agent on those hosts, and read its log; for a retired host, run `clustermapctl agent remove "
      "HOST`");
}

}  // namespace clustermap::gateway
