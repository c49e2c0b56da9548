#pragma once

#include <chrono>
#include <map>
#include <vector>

#include "protocol/delivery.pb.h"

// The rules for pb::DaemonDelays that relays and the leader share.
namespace clustermap {

// Shorter delays are only counted.
inline constexpr uint32_t kMinListedDelayMs = 20;
inline constexpr uint32_t kMinAnsweredDelayMs = 80;
// The time between two reports while one lists a delay, and otherwise.
inline constexpr std::chrono::milliseconds kListedDelayInterval{80};
inline constexpr std::chrono::milliseconds kDaemonDelayInterval{1000};

bool has_listed_delays(const pb::DaemonDelays& report);
// Whether the sender of a report of this `age` has stopped or disconnected.
bool has_expired(const pb::DaemonDelays& report, std::chrono::nanoseconds age);

// Sums connections and reports by rack. Its size is bounded, so that one report holds it.
class DaemonDelaySum {
 public:
  // `is_duplicate` means that another connection represents the host.
  void add_connection(uint64_t rack_hash, uint32_t delay_ms, uint32_t answered_delay_ms = 0, bool is_duplicate = false);
  // The offsets are the delays to the sender of `report`.
  void add_report(const pb::DaemonDelays& report, uint32_t offset_ms = 0, uint32_t answered_offset_ms = 0);
  pb::DaemonDelays encode_report() const;
  // The delay that all daemons are within, except those of the worst rack and of a few other hosts. Returns 0 if it is
  // below kMinListedDelayMs.
  uint32_t find_limiting_delay_ms(bool ignores_worst_rack = true) const;
  // The hashes of the racks in which a majority of the hosts, and at least two, have an answered delay.
  std::vector<uint64_t> list_slow_racks() const;
  // The same condition, for the hosts of all racks together.
  bool are_most_hosts_slow() const;
  uint64_t count_connections() const;
  size_t get_rack_count() const { return racks_.size(); }
  bool is_empty() const { return racks_.empty(); }

 private:
  std::map<uint64_t, pb::DaemonDelays::Rack> racks_;
};

}  // namespace clustermap
