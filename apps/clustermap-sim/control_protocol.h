#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "clustermap-sim/options.h"

// Messages between the coordinator and its subscriber processes. Times are on the process's
// clock.
namespace clustermap::sim {

enum class ControlOperation {
  kGetTime,       // Returns TimeNs.
  kGetMachineId,  // Returns a string that the processes of one machine share.
  kCreateRelays,  // Takes their names, and returns their addresses.
  kStartRelays,
  kCountReadyRelays,    // Takes the addresses of the standalone relays.
  kCountRackFedAgents,  // Takes RackRelayAddresses.
  kStartDaemons,        // Takes Assignment.
  kStartClients,
  kGetProgress,       // Returns FleetProgress.
  kCountFailovers,    // Returns the feed starts that no rebalance caused.
  kBeginMeasurement,  // Also suspends the stalled subscribers.
  kResumeStalled,
  kFailDaemons,  // Takes FailurePlan.
  kRestartDaemons,
  kWithdrawReports,
  kPeer,          // Takes the bytes of an array of PeeringRequest, because every process receives all of them.
  kListDaemons,   // Returns the ids of the daemons that are assigned to the process.
  kSetPgReports,  // Takes the bytes of an array of PgReport, in the order of `primary_id`.
  kSilenceSite,   // Takes the names of the site's relays.
  kRestartSite,
  kGetMeasurements,  // Returns Measurements.
  kStopSubscribers,  // Closes the clients and shuts the daemons down.
};

// By the index of the rack.
using RackRelayAddresses = std::map<uint32_t, std::vector<std::string>>;

struct RelayAddresses {
  RackRelayAddresses racks;
  std::vector<std::string> standalone;
};

// A subscriber process runs each subscriber whose index, modulo `process_count`, is `process_index`; with agents, each
// host. With rack relays, a machine runs each rack whose index, modulo `machine_count`, is `machine_index`, and its
// `process_count` processes divide the hosts of those racks.
struct Assignment {
  std::string cluster_id;
  uint32_t process_index = 0;
  uint32_t process_count = 0;
  uint32_t machine_index = 0;
  uint32_t machine_count = 0;  // 0 without rack relays.
  uint32_t daemon_count = 0;
  uint32_t client_count = 0;
  uint32_t max_identity_count = 0;
  uint32_t stalled_count = 0;
  uint32_t cacheless_count = 0;
  bool uses_agents = false;
  bool has_placement_clients = false;
  uint32_t site_count = 0;         // 0 unless a site fails.
  std::string client_instance_id;  // Of every client, if they are assigned. Otherwise each has a random one.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Assignment, cluster_id, process_index, process_count, machine_index, machine_count,
                                   daemon_count, client_count, max_identity_count, stalled_count, cacheless_count,
                                   uses_agents, has_placement_clients, site_count, client_instance_id)

// Excludes failed daemons, and suspended and fenced subscribers.
struct FleetProgress {
  uint32_t subscriber_count = 0;
  uint32_t current_count = 0;  // Connected and not stale.
  uint32_t up_count = 0;       // Daemons that see themselves as up.
  uint32_t denied_count = 0;   // Fenced instances that have been denied since their site's restart.
  EpochNumber min_epoch = UINT64_MAX;
  std::string last_error;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetProgress, subscriber_count, current_count, up_count, denied_count, min_epoch,
                                   last_error)

struct FailureReport {
  DaemonId reporter_id = 0;
  DaemonId target_id = 0;
  TimeNs time = 0;  // In a FailurePlan, relative to its receipt.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailureReport, reporter_id, target_id, time)

struct FailurePlan {
  std::vector<DaemonId> daemon_ids;
  std::vector<FailureReport> reports;  // Ordered by time.
  std::vector<DaemonId> isolated_ids;  // They keep running, but reach only each other until kWithdrawReports.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailurePlan, daemon_ids, reports, isolated_ids)

// The daemon makes it once its own map has `epoch`.
struct PeeringRequest {
  DaemonId daemon_id = 0;
  EpochNumber epoch = 0;
  PoolId pool_id = 0;  // 0 for a confirmation that the daemon is alive through `epoch`.
  uint32_t pg = 0;
  uint32_t acting_count = 0;  // 0 clears the acting set.
  std::array<DaemonId, 3> acting_ids{};
};

// What a PG's primary reports.
struct PgReport {
  DaemonId primary_id = 0;
  PoolId pool_id = 0;
  uint32_t pg = 0;
  uint32_t complete_count = 0;
  std::array<DaemonId, 3> complete_ids{};
  EpochNumber epoch = 0;
  EpochNumber last_clean_epoch = 0;
  uint64_t used_bytes = 0;  // Of the primary's disk.
};

// For the arrays that are too long to be sent as JSON values.
template <typename Element>
nlohmann::json encode_array(const std::vector<Element>& elements) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(elements.data());
  return nlohmann::json::binary({bytes, bytes + elements.size() * sizeof(Element)});
}

template <typename Element>
std::vector<Element> decode_array(const nlohmann::json& value) {
  const std::vector<uint8_t>& bytes = value.get_binary();
  std::vector<Element> elements(bytes.size() / sizeof(Element));
  std::copy_n(bytes.data(), elements.size() * sizeof(Element), reinterpret_cast<uint8_t*>(elements.data()));
  return elements;
}

// The times at which the last subscriber of each kind first held this epoch or a later one; 0 if there is none.
struct EpochArrival {
  TimeNs live = 0;
  TimeNs daemons = 0;
  TimeNs undisturbed = 0;  // Live subscribers that have not lost their connection.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochArrival, live, daemons, undisturbed)

using Arrivals = std::unordered_map<EpochNumber, EpochArrival>;

// From the loss of a live subscriber's connection until it is current again.
struct Outage {
  TimeNs start_time = 0;
  TimeNs end_time = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outage, start_time, end_time)

struct Measurements {
  std::string host_name;  // Of the process that has recorded them.
  Arrivals arrivals;
  std::unordered_map<EpochNumber, std::string> hashes;
  std::vector<FailureReport> reports;
  std::vector<Outage> outages;
  std::map<std::string, uint64_t> disconnect_counts;  // By error code; includes failed attempts.
  uint64_t snapshot_count = 0;
  uint32_t library_subscriber_count = 0;
  uint64_t lookup_count = 0;
  uint64_t feed_start_count = 0;
  uint64_t generation_count = 0;
  uint64_t compaction_count = 0;
  std::vector<std::string> violations;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurements, host_name, arrivals, hashes, reports, outages, disconnect_counts,
                                   snapshot_count, library_subscriber_count, lookup_count, feed_start_count,
                                   generation_count, compaction_count, violations)

// Records `hash`, and a violation if `epoch` is known with another hash.
void record_hash(Measurements& measurements, EpochNumber epoch, const std::string& hash);
// These two add `part`, whose clock is `clock_offset` ahead of that of `total`.
void merge_arrival(EpochArrival& total, const EpochArrival& part, TimeNs clock_offset);
void merge_arrivals(Arrivals& total, const Arrivals& part, TimeNs clock_offset);
void merge_measurements(Measurements& total, const Measurements& part, TimeNs clock_offset);
// Keeps the first 100 violations, which bounds the report.
void add_violation(std::vector<std::string>& violations, std::string_view check, std::string_view detail);

// Frames of CBOR on a blocking stream socket. Both transfers throw std::runtime_error once the peer is gone.
class ControlChannel {
 public:
  // Takes ownership of `descriptor`.
  explicit ControlChannel(int descriptor) : descriptor_(descriptor) {}
  ControlChannel(const ControlChannel&) = delete;
  ~ControlChannel();

  void send_message(const nlohmann::json& message) const;
  nlohmann::json receive_message() const;
  bool wait_until_readable(TimeNs timeout) const;
  // Blocks until the channel is readable.
  bool is_closed() const;
  // The IP address at which the peer reaches this machine.
  std::string get_local_host() const;

 private:
  int descriptor_;
};

}  // namespace clustermap::sim
