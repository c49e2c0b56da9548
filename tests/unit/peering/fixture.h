#pragma once

#include "client/daemon/peering_requests.h"
#include "client/index/map_state.h"
#include "controller/peering_tracker.h"
#include "controller/placement_table.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {

using map::DaemonList;
using Notices = std::vector<pb::DaemonNoticeBatch::Entry>;

// The library's requests, the controller's tracker and the module, with the test as the network between them.
class PeeringTest : public ModuleTest {
 protected:
  static constexpr PoolId kVolumes = 1;
  static constexpr PoolId kArchive = 2;
  static constexpr uint32_t kPg = 0;  // An override places it on the daemons 0, 4 and 8.

  PeeringTest() { apply_operator_command({{"type", "feature.require"}, {"feature", "acting_sets"}}); }

  void apply_operator_command(const json& body) {
    map.apply_valid_command(body);
    finish_epoch();
  }
  void change_daemon(const std::string& verb, DaemonId id) {
    apply_operator_command({{"type", "daemon." + verb}, {"id", id}, {"force", true}});
  }

  // The last sealed epoch.
  EpochNumber get_epoch() const { return map.epoch - 1; }
  ClusterMap get_map() const {
    const EpochState state{.epoch = get_epoch(), .records = map.records};
    return client::advance_map({}, std::make_shared<client::VerifiedEpoch>(state));
  }
  DaemonList get_acting(PoolId pool_id = kVolumes, uint32_t pg = kPg) const {
    return get_map().get_pg_mapping(pool_id, pg).acting;
  }
  DaemonList get_stored_set(PoolId pool_id = kVolumes, uint32_t pg = kPg) const {
    return map::find_acting_set(map.records, pool_id, pg).daemons;
  }

  client::PeeringRequests& get_library(DaemonId id) {
    const auto send_notice = [this, id](const pb::DaemonNotice& notice) {
      const auto& daemon = *map::find_decoded<fb::Daemon>(map.records, map::make_daemon_key(id));
      pb::DaemonNoticeBatch::Entry& entry = sent_notices_.emplace_back();
      entry.set_daemon_id(id);
      entry.set_instance_id(daemon.instance_id()->str());
      entry.set_public_key(std::string(map::to_view(daemon.public_key())));
      *entry.mutable_notice() = notice;
    };
    return libraries_.try_emplace(id, id, send_notice).first->second;
  }
  // Returns the notices that are due after the repeat interval.
  Notices collect_notices() {
    library_time_ += client::PeeringRequests::kRepeatInterval;
    const ClusterMap current_map = get_map();
    for (auto& [id, library] : libraries_) library.send_due_requests(current_map, true, library_time_);
    return std::exchange(sent_notices_, {});
  }
  // `daemons` is nullopt for a removal.
  Notices request_acting_set(DaemonId id, std::optional<DaemonList> daemons, PoolId pool_id = kVolumes,
                             uint32_t pg = kPg) {
    get_library(id).add_request(client::make_acting_request(get_map(), id, pool_id, pg, std::move(daemons)));
    return collect_notices();
  }

  std::vector<controller::PeeringTracker::Command> take_next_batch() {
    now += std::chrono::milliseconds(10);
    return tracker.take_batch(get_epoch(), now);
  }
  void apply_batch(const std::vector<controller::PeeringTracker::Command>& commands) {
    google::protobuf::RepeatedPtrField<pb::SubmitAnswer> answers;
    for (const auto& [principal, body, evidence] : commands) {
      pb::Command command = make_command(body, principal);
      command.set_evidence(evidence);
      EXPECT_EQ(describe_result(map.run_operation(abi::Operation::kApply, command)), "applied") << body;
      answers.Add()->mutable_result()->set_epoch(map.epoch);
    }
    finish_epoch();
    tracker.handle_answers(answers, now);
  }
  // Delivers `notices`, runs the controller for `duration`, and returns the number of its batches.
  int run_controller(const Notices& notices = {}, controller::ServiceTime duration = std::chrono::milliseconds(600)) {
    for (const auto& entry : notices) tracker.add_notice(entry, now);
    int batch_count = 0;
    for (const auto end_time = now + duration; now < end_time;) {
      if (const auto commands = take_next_batch(); !commands.empty()) {
        apply_batch(commands);
        ++batch_count;
      }
    }
    return batch_count;
  }

  controller::StatusTable reports;
  controller::PeeringTracker tracker{map.records, reports};
  controller::ServiceTime now{};

 private:
  void finish_epoch() {
    ++map.epoch;
    tracker.add_epoch(map.records, get_epoch(), controller::list_changed_keys(sealed_records_, map.records, ""), now);
    sealed_records_ = map.records;
  }

  RecordSet sealed_records_;
  std::map<DaemonId, client::PeeringRequests> libraries_;
  Notices sent_notices_;
  feed::TimePoint library_time_;
};

}  // namespace clustermap::module_support
