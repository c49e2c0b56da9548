#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <random>

#include "controller/liveness_tracker.h"
#include "feed/daemon_notices.h"
#include "records/record_set.h"
#include "relay/report_filter.h"

namespace clustermap::test {

using controller::ServiceTime;

struct FleetShape {
  uint32_t site_count = 1;
  uint32_t racks_per_site = 3;
  uint32_t hosts_per_rack = 2;
  uint32_t daemons_per_host = 1;
  uint32_t extra_host_count = 0;  // Further hosts of the first rack.
  bool has_witnesses = true;      // Otherwise the controller selects them in the first seconds of the run.
};

// Runs the library's DaemonNotices and HeartbeatLog for each daemon, and the controller's ReportFilter,
// LivenessTracker and BatchSchedule, in simulated time. It models the storage system's heartbeats, both networks, and
// the module without its guards. No daemon sends status reports.
class SimulatedFleet {
 public:
  static constexpr ServiceTime kStep{100};

  struct Daemon {
    fb::DaemonT record;
    uint32_t site = 0;
    uint32_t rack = 0;
    uint32_t host = 0;
    std::set<DaemonId> peer_ids;
    bool probes_witnesses = true;  // Otherwise it reports as a program that was written for release 0.5.
    bool is_hung = false;          // It neither sends nor answers heartbeats, but its library runs.
    bool is_stalled = false;       // It sends no heartbeats, as on an overloaded host, but answers them.
    bool reaches_service = true;
    bool loses_all_reports = false;
    ServiceTime notice_delay{};
    ServiceTime map_delay{};  // It holds the map of that long ago.
    int down_count = 0;
    std::optional<ServiceTime> first_down_time;
  };

  SimulatedFleet(const FleetShape& shape, uint64_t seed);
  ~SimulatedFleet();

  void add_peers(DaemonId id, DaemonId peer_id);
  // Changes only the records, so `Daemon::rack` stays.
  void rename_rack(uint32_t rack);
  void run_for(ServiceTime duration);
  // The controller forgets all notices.
  void change_leader() { tracker_.clear_notices(now); }
  bool has_warning(std::string_view code) const;
  // Whether daemons that satisfy `is_member` are in a majority of the witnesses.
  bool has_witness_majority(const std::function<bool(const Daemon&)>& is_member) const;

  std::mt19937_64 random_engine;
  std::vector<Daemon> daemons;
  // The data network. It must be symmetric.
  std::function<bool(const Daemon&, const Daemon&)> is_link_up = [](auto&, auto&) { return true; };
  ServiceTime heartbeat_interval{500};  // Also the timeout of a heartbeat.
  double notice_loss_ratio = 0;
  relay::ReportFilter report_filter{/*unfiltered_count=*/0};  // It then treats this fleet like a large one.
  RecordSet records;
  ServiceTime now{};
  int failure_epoch_count = 0;
  size_t sent_notice_count = 0;
  size_t delivered_notice_count = 0;  // To the controller.

 private:
  struct Process;
  struct Notice {
    pb::DaemonNoticeBatch::Entry entry;
    ServiceTime send_time;
  };

  feed::TimePoint get_clock_time() const { return feed::TimePoint(std::chrono::hours(1) + now); }
  const RecordSet& get_held_records(DaemonId id) const;
  void send_notice(DaemonId id, const pb::DaemonNotice& notice);
  void run_daemon(DaemonId id);
  void finish_heartbeat(DaemonId id, DaemonId peer_id, feed::TimePoint send_time, bool is_answered);
  void run_controller();
  void apply_commands(const controller::CommandBodies& bodies);
  void store_daemon(DaemonId id);

  std::vector<std::unique_ptr<Process>> processes_;
  std::multimap<ServiceTime, Notice> notices_;     // By arrival time.
  std::map<ServiceTime, RecordSet> past_records_;  // As at the start of each step that followed a change.
  bool has_changed_records_ = false;
  controller::LivenessTracker tracker_;
  controller::BatchSchedule failure_schedule_, boot_schedule_;
  EpochNumber epoch_ = 1;
};

}  // namespace clustermap::test
