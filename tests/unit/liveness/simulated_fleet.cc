#include "unit/liveness/simulated_fleet.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/generation.h"
#include "map/keys.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;

// The storage system reports a peer after so many unanswered heartbeats in a row.
constexpr int kMaxUnansweredCount = 3;

// Applies a `witness.set` command.
void store_witnesses(RecordSet& records, const nlohmann::json& witnesses, uint64_t version) {
  const map::WitnessSet previous(records);
  fb::WitnessSetT set;
  set.version = version;
  set.sequence = previous.get_sequence() + (previous.get_count() == witnesses.size() ? 0 : 1);
  for (const std::string text : witnesses) {
    fb::WitnessT& witness = *set.witnesses.emplace_back(std::make_unique<fb::WitnessT>());
    std::istringstream stream(text);
    stream >> witness.scope;
    for (DaemonId id = 0; stream >> id;) witness.daemons.push_back(id);
  }
  records.put_record(map::kWitnessSetKey, map::encode_record(set));
}

}  // namespace

struct SimulatedFleet::Process {
  struct UnansweredHeartbeat {
    DaemonId peer_id;
    feed::TimePoint send_time;
  };

  Process(DaemonId id, feed::DaemonNotices::Sender sender) : notices(id, "instance", std::move(sender)) {}

  feed::DaemonNotices notices;
  ServiceTime phase{};
  std::deque<UnansweredHeartbeat> unanswered_heartbeats;
  std::map<DaemonId, int> unanswered_counts;
};

SimulatedFleet::SimulatedFleet(const FleetShape& shape, uint64_t seed) : random_engine(seed), tracker_(records, {}) {
  records.put_record(kGenerationKeys[0], "1 0");
  const size_t rack_count = size_t{shape.site_count} * shape.racks_per_site;
  daemons.resize((rack_count * shape.hosts_per_rack + shape.extra_host_count) * shape.daemons_per_host);
  for (DaemonId id = 0; id < daemons.size(); ++id) {
    Daemon& daemon = daemons[id];
    daemon.host = id / shape.daemons_per_host;
    daemon.rack = (daemon.host - std::min(daemon.host, shape.extra_host_count)) / shape.hosts_per_rack;
    daemon.site = daemon.rack / shape.racks_per_site;
    daemon.record.id = id;
    daemon.record.host = "host" + std::to_string(daemon.host);
    daemon.record.rack = "rack" + std::to_string(daemon.rack);
    daemon.record.site = "site" + std::to_string(daemon.site);
    daemon.record.instance_id = "instance";
    daemon.record.addresses = {"192.0.2.1:6800"};
    daemon.record.up = daemon.record.is_in = true;
    daemon.record.up_from_epoch = epoch_;
    store_daemon(id);
    Process& process = *processes_.emplace_back(
        std::make_unique<Process>(id, std::bind_front(&SimulatedFleet::send_notice, this, id)));
    process.phase = random_engine() % (1s / kStep) * kStep;
    process.notices.request_boot(daemon.record.addresses);
  }
  if (!shape.has_witnesses) return;
  // The first scan selects the witnesses, and the second finds that selection steady.
  for (int count = 0; count < 2; ++count) tracker_.scan_daemons(now);
  apply_commands(tracker_.get_witness_changes());
}

SimulatedFleet::~SimulatedFleet() = default;

void SimulatedFleet::add_peers(DaemonId id, DaemonId peer_id) {
  if (id == peer_id) return;
  daemons[id].peer_ids.insert(peer_id);
  daemons[peer_id].peer_ids.insert(id);
}

void SimulatedFleet::rename_rack(uint32_t rack) {
  for (Daemon& daemon : daemons) {
    if (daemon.rack != rack) continue;
    daemon.record.rack += "-renamed";
    store_daemon(daemon.record.id);
  }
}

const RecordSet& SimulatedFleet::get_held_records(DaemonId id) const {
  if (daemons[id].map_delay == 0s) return records;
  const auto next = past_records_.upper_bound(now - daemons[id].map_delay);
  return (next == past_records_.begin() ? next : std::prev(next))->second;
}

void SimulatedFleet::run_for(ServiceTime duration) {
  for (const ServiceTime end_time = now + duration; now < end_time; now += kStep) {
    if (std::exchange(has_changed_records_, false)) past_records_.emplace(now, records);
    for (DaemonId id = 0; id < daemons.size(); ++id) run_daemon(id);
    run_controller();
  }
}

bool SimulatedFleet::has_warning(std::string_view code) const {
  return std::ranges::any_of(tracker_.list_warnings(now), [&](const auto& warning) { return warning.code() == code; });
}

bool SimulatedFleet::has_witness_majority(const std::function<bool(const Daemon&)>& is_member) const {
  const map::WitnessSet set(records);
  map::WitnessMask mask = 0;
  for (const Daemon& daemon : daemons) {
    if (is_member(daemon))
      mask |= set.get_mask(*map::find_decoded<fb::Daemon>(records, map::make_daemon_key(daemon.record.id)));
  }
  return set.is_majority(mask);
}

void SimulatedFleet::send_notice(DaemonId id, const pb::DaemonNotice& notice) {
  const Daemon& daemon = daemons[id];
  ++sent_notice_count;
  if (!daemon.reaches_service || (daemon.loses_all_reports && notice.has_failure_report()) ||
      std::bernoulli_distribution(notice_loss_ratio)(random_engine)) {
    return;
  }
  pb::DaemonNoticeBatch::Entry& entry = notices_.emplace(now + daemon.notice_delay, Notice{{}, now})->second.entry;
  entry.set_daemon_id(id);
  entry.set_instance_id(daemon.record.instance_id);
  *entry.mutable_notice() = notice;
}

void SimulatedFleet::run_daemon(DaemonId id) {
  const Daemon& daemon = daemons[id];
  Process& process = *processes_[id];
  const feed::TimePoint time = get_clock_time();
  const RecordSet& held_records = get_held_records(id);
  if ((now + process.phase) % feed::DaemonNotices::kRepeatInterval == 0s)
    process.notices.repeat_notices(held_records, time);
  if (daemon.is_hung || daemon.is_stalled || (now + process.phase) % heartbeat_interval != 0s) return;
  for (const auto& [peer_id, send_time] : std::exchange(process.unanswered_heartbeats, {}))
    finish_heartbeat(id, peer_id, send_time, false);
  std::vector<DaemonId> probed_ids;
  if (daemon.probes_witnesses) probed_ids = process.notices.get_heartbeats().list_witness_daemons(held_records);
  const ptrdiff_t witness_count = std::ssize(probed_ids);
  for (const DaemonId peer_id : daemon.peer_ids) {
    if (daemons[peer_id].record.up &&
        !std::binary_search(probed_ids.begin(), probed_ids.begin() + witness_count, peer_id))
      probed_ids.push_back(peer_id);
  }
  for (const DaemonId peer_id : probed_ids) {
    if (!daemons[peer_id].is_hung && is_link_up(daemon, daemons[peer_id])) {
      finish_heartbeat(id, peer_id, time, true);
    } else {
      process.unanswered_heartbeats.push_back({peer_id, time});
    }
  }
}

void SimulatedFleet::finish_heartbeat(DaemonId id, DaemonId peer_id, feed::TimePoint send_time, bool is_answered) {
  Process& process = *processes_[id];
  const feed::TimePoint time = get_clock_time();
  const RecordSet& held_records = get_held_records(id);
  if (daemons[id].probes_witnesses &&
      process.notices.get_heartbeats().record_heartbeat(held_records, peer_id, send_time, is_answered, time)) {
    process.notices.send_witness_changes(held_records, time);
  }
  if (!daemons[id].peer_ids.contains(peer_id)) return;
  if (is_answered) {
    const auto count = process.unanswered_counts.extract(peer_id);
    if (count && count.mapped() >= kMaxUnansweredCount) process.notices.withdraw_report(peer_id);
  } else if (++process.unanswered_counts[peer_id] == kMaxUnansweredCount) {
    process.notices.report_failure(held_records, peer_id, time);
  }
}

void SimulatedFleet::run_controller() {
  for (; !notices_.empty() && notices_.begin()->first <= now; notices_.erase(notices_.begin())) {
    const Notice& notice = notices_.begin()->second;
    if (!report_filter.try_admit_entry(records, notice.entry, get_clock_time())) continue;
    ++delivered_notice_count;
    tracker_.add_notice(notice.entry, now, now - notice.send_time);
  }
  if (now % 1s == 0s) {
    tracker_.scan_daemons(now);
    apply_commands(tracker_.get_witness_changes());
  }
  const controller::CommandBodies failures = tracker_.list_failures(now);
  const controller::CommandBodies batch =
      failure_schedule_.select_batch(failures, now, tracker_.get_failure_evidence());
  pb::DaemonNotice beacon;
  beacon.set_beacon(true);
  for (const DaemonId id : tracker_.take_beacon_requests(now)) send_notice(id, beacon);
  const controller::CommandBodies boots = boot_schedule_.select_batch(tracker_.list_boots(now), now, {});
  failure_epoch_count += batch.empty() ? 0 : 1;
  apply_commands(batch);
  apply_commands(boots);
}

void SimulatedFleet::apply_commands(const controller::CommandBodies& bodies) {
  ++epoch_;
  has_changed_records_ |= !bodies.empty();
  for (const std::string& body : bodies) {
    const auto command = nlohmann::json::parse(body);
    if (command["type"] == "witness.set") return store_witnesses(records, command["witnesses"], epoch_);
    const DaemonId id = command["id"];
    Daemon& daemon = daemons[id];
    daemon.record.up = command["type"] == "daemon.boot";
    if (daemon.record.up) {
      daemon.record.up_from_epoch = epoch_;
      // The storage system counts the heartbeats of each boot anew.
      for (const DaemonId peer_id : daemon.peer_ids) processes_[peer_id]->unanswered_counts.erase(id);
    } else {
      daemon.record.down_reason = fb::DownReason::Reports;
      ++daemon.down_count;
      daemon.first_down_time = daemon.first_down_time.value_or(now);
    }
    store_daemon(id);
  }
}

void SimulatedFleet::store_daemon(DaemonId id) {
  has_changed_records_ = true;
  records.put_record(map::make_daemon_key(id), map::encode_record(daemons[id].record));
}

}  // namespace clustermap::test
