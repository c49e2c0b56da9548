// The module, the gateway's admission, the usage model and the capacity guard together, against a model of the disks.
// The log applies a random subset of the permitted commands, in random order.
#include <gtest/gtest.h>

#include "base/record_format.h"
#include "controller/capacity_guard.h"
#include "gateway/commands/command_admission.h"
#include "unit/guards/capacity_model.h"

namespace clustermap::module_support {
namespace {

using namespace std::chrono_literals;
using Admission = gateway::CommandAdmission;
using controller::ServiceTime;

constexpr DaemonId kDaemonCount = 36;  // On 18 hosts, in 6 racks, in 3 sites.
constexpr uint32_t kPgCount = 192;
constexpr int kStepCount = 250;
constexpr double kLimitPercent = 90;
constexpr double kFullPercent = 95;
constexpr double kRoundingPercent = 0.001;

// One process of the controller, for one leadership.
struct Leader {
  Leader(net::EventLoop& loop, const EpochState& state) : guard(loop, state) {}

  controller::CapacityGuard guard;
  controller::PgAnalyzer analyzer;
  controller::StatusTable table;
  std::shared_ptr<const controller::UsageModel> model;
};

struct Counts {
  int applied_count = 0;
  int shared_count = 0;     // Of those, with a shared permit.
  int overtaken_count = 0;  // Of those, after another command that was permitted later.
  int stale_count = 0;
  int refused_count = 0;
  int fitting_count = 0;
};

class CapacitySimulation {
 public:
  CapacitySimulation(const json& pools, uint32_t seed, Counts& counts)
      : random_(seed),
        pools_(pools),
        map_(make_map(pools)),
        counts_(counts),
        disks_(map_.records, 70 + seed % 4 * 6, random_) {
    publish_map();
    replace_leader();
    send_reports(/*are_complete=*/true);
  }

  void run_steps() {
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      const uint32_t choice = draw_number(100);
      if (choice < 42) {
        if (auto command = admit_command(draw_change())) pending_commands_.emplace_back(step, *std::move(command));
      } else if (choice < 72) {
        resolve_pending_command();
      } else if (choice < 76) {
        json change = draw_change();
        change["force"] = true;
        apply_command(make_command(change.dump()));
      } else if (choice < 90) {
        disks_.recover_pgs(map_.records, draw_number(100));
        send_reports(/*are_complete=*/false);
      } else if (choice < 93) {
        replace_leader();
      } else if (choice < 96) {
        toggle_daemon_process(draw_number(4));
      } else if (choice < 97) {
        advance_time(6s);
      } else {
        check_fitting_change();
      }
    }
  }

 private:
  static TestMap make_map(const json& pools) {
    TestMap map;
    map.records.put_record(kRecordFormat6Key, "1");
    for (DaemonId id = 0; id < kDaemonCount; ++id) {
      json creation = make_daemon_creation(id, id / 2, id / 6);
      creation.update({{"site", "site-" + std::to_string(id / 12)}, {"weight", 1}});
      json boot = make_daemon_boot(id);
      boot["features"] = 255;
      map.apply_valid_command(creation);
      map.apply_valid_command(boot, kControllerPrincipal);
    }
    for (json pool : pools) {
      pool.update({{"type", "pool.create"}, {"pg_count", kPgCount}, {"force", true}});
      map.apply_valid_command(pool);
    }
    for (DaemonId id = 0; id < kDaemonCount; ++id)
      map.apply_valid_command(make_fullness_command(map.records, id), kControllerPrincipal);
    map.adds_evidence = false;
    return map;
  }

  uint32_t draw_number(size_t count) { return random_() % count; }
  // Most changes concern a few daemons and PGs, so that they interact.
  DaemonId draw_daemon() { return draw_number(draw_number(3) == 0 ? kDaemonCount : 8); }

  json draw_override(const json& pool) {
    const uint32_t pg = draw_number(draw_number(2) == 0 ? kPgCount : 4);
    if (draw_number(4) == 0) return {{"type", "override.remove"}, {"pool", pool["name"]}, {"pg", pg}};
    // Consecutive elements are in different sites, and all in different racks.
    json ids = json::array();
    for (uint32_t index = 0; index < pool.value("size", 6U); ++index)
      ids.push_back(index % 3 * 12 + index / 3 * 6 + draw_number(index == 0 ? 2 : 6));
    return {{"type", "override.set"}, {"pool", pool["name"]}, {"pg", pg}, {"daemons", ids}};
  }

  json draw_change(bool may_be_batch = true) {
    const uint32_t choice = draw_number(may_be_batch ? 100 : 88);
    const DaemonId id = draw_daemon();
    if (choice < 36) {
      const double weight = draw_number(3) == 0 ? 0.2 + draw_number(15) / 10.0 : 0.9 + draw_number(21) / 100.0;
      return {{"type", "daemon.reweight"}, {"id", id}, {"weight", weight}};
    }
    if (choice < 52) return {{"type", choice < 43 ? "daemon.mark_out" : "daemon.mark_in"}, {"id", id}};
    if (choice < 55)
      return {{"type", "daemon.update"}, {"id", id}, {"host", "host-" + std::to_string(draw_number(18))}};
    if (choice < 88) return draw_override(pools_[draw_number(pools_.size())]);
    return make_batch({draw_change(false), draw_change(false), draw_change(false)});
  }

  void run_until_idle() {
    if (leader_->guard.is_idle()) return;
    net::Timer timer(loop_);
    timer.start_periodic(1ms, [&] {
      if (leader_->guard.is_idle()) loop_.stop();
    });
    loop_.run();
  }

  void advance_time(ServiceTime duration) {
    now_ += duration;
    map_.timestamp_ms += duration.count();
    leader_->guard.advance_time(leader_->model, now_, map_.timestamp_ms);
    run_until_idle();
  }

  void publish_map() {
    const RecordSet previous_records = std::exchange(state_.records, map_.records);
    state_.epoch = map_.epoch++;
    if (leader_ == nullptr) return;
    leader_->guard.add_epoch(list_placement_changes(previous_records, state_.records));
    run_until_idle();
  }

  void analyze_reports(bool are_reports_pending) {
    leader_->analyzer.set_inputs(state_.records, leader_->table, state_.epoch);
    const controller::PgAnalysis analysis = leader_->analyzer.compute_analysis(are_reports_pending);
    leader_->model = analysis.usage_model;
    for (const std::string& body : analysis.usage_updates) apply_command(make_command(body, kControllerPrincipal));
    advance_time(10ms);
  }

  // Unless `are_complete`, a fifth of the daemons send none, and half of the moving PGs are peering.
  void send_reports(bool are_complete) {
    leader_->table.remove_expired_reports(now_);
    for (const auto& entry : disks_.make_reports(map_.records, state_.epoch, are_complete ? 0 : 50)) {
      if (are_complete || draw_number(5) > 0) leader_->table.add_notice(state_.records, entry, now_);
    }
    analyze_reports(/*are_reports_pending=*/false);
  }

  // Nothing but the map passes from one leader to the next, as after a restart of all members.
  void replace_leader() {
    leader_ = std::make_unique<Leader>(loop_, state_);
    leader_->guard.add_epoch(std::nullopt);
    analyze_reports(/*are_reports_pending=*/true);
  }

  void toggle_daemon_process(DaemonId id) {
    json boot = make_daemon_boot(id, get_boot_epoch(map_.records, id));
    boot["features"] = 255;
    const bool is_up = map::find_decoded<fb::Daemon>(map_.records, map::make_daemon_key(id))->up();
    apply_command(is_up ? make_command(make_daemon_command("mark_down", id, /*is_forced=*/true).dump())
                        : make_command(boot.dump(), kControllerPrincipal));
  }

  // Returns the command with its evidence, unless it is refused or invalid.
  std::optional<pb::Command> admit_command(const json& body) {
    Admission admission({.is_current = true}, {});
    auto dry_run = std::get<Admission::RunDryRun>(admission.start(make_command(body.dump())));
    // The guard stops waiting for the permits that are still pending.
    advance_time(210ms);
    dry_run.invocation.set_timestamp_ms(map_.timestamp_ms);
    const pb::InvocationResult result = invoke_natively(map_.records, abi::Operation::kAdmit, dry_run.invocation);
    if (result.has_error()) return std::nullopt;
    Admission::Effect effect = admission.handle_dry_run(dry_run.invocation, &result);
    if (auto* query = std::get_if<Admission::QueryController>(&effect)) {
      std::optional<pb::ControllerAnswer> answer;
      query->query.set_query_id(++query_count_);
      leader_->guard.answer_query(query->query, [&answer](pb::ControllerAnswer value) { answer = std::move(value); });
      run_until_idle();
      if (!answer) send_reports(/*are_complete=*/false);
      if (!answer) throw std::runtime_error("the guard has not answered " + body.dump());
      effect = admission.handle_controller_answer(*answer);
    }
    const auto* submission = std::get_if<Admission::SubmitCommand>(&effect);
    counts_.refused_count += submission == nullptr ? 1 : 0;
    return submission == nullptr ? std::nullopt : std::optional(submission->command);
  }

  pb::InvocationResult apply_command(const pb::Command& command) {
    pb::InvocationResult result = map_.run_operation(abi::Operation::kApply, command);
    publish_map();
    return result;
  }

  // Returns the highest usage of a daemon that gains data, and whether the change relieves the cluster.
  std::pair<double, bool> compare_usage(const RecordSet& records_before, const RecordSet& records_after) const {
    DiskModel::Percents before = disks_.compute_percents(records_before);
    DiskModel::Percents after = disks_.compute_percents(records_after);
    const auto compute_excess = [](double percent) { return std::pow(std::max(percent - kLimitPercent, 0.0), 2); };
    double max_percent = 0;
    double excess_growth = 0;
    for (DaemonId id = 0; id < kDaemonCount; ++id) {
      if (after[id] > before[id] + kRoundingPercent) max_percent = std::max(max_percent, after[id]);
      excess_growth += compute_excess(after[id]) - compute_excess(before[id]);
    }
    return {max_percent, excess_growth < 0 && max_percent < kFullPercent + kRoundingPercent};
  }

  // Returns whether the module has applied it.
  bool apply_permitted_command(const pb::Command& command) {
    const RecordSet records_before = map_.records;
    const pb::InvocationResult result = apply_command(command);
    counts_.stale_count += result.error().code() == ErrorCode::kStaleEvidence ? 1 : 0;
    if (result.has_error()) return false;
    ++counts_.applied_count;
    counts_.shared_count += command.evidence().find_first_of("GS") != std::string::npos ? 1 : 0;
    const auto [max_percent, is_relief] = compare_usage(records_before, map_.records);
    EXPECT_TRUE(max_percent <= kLimitPercent + kRoundingPercent || is_relief)
        << command.body() << " takes a daemon to " << max_percent << "%";
    return true;
  }

  // A tenth of the permitted commands never reach the log.
  void resolve_pending_command() {
    if (pending_commands_.empty()) return;
    const size_t window_size = std::min<size_t>(pending_commands_.size(), draw_number(4) == 0 ? SIZE_MAX : 4);
    const auto position = pending_commands_.end() - 1 - draw_number(window_size);
    const auto [step, command] = *position;
    pending_commands_.erase(position);
    if (draw_number(10) == 0 || !apply_permitted_command(command)) return;
    counts_.overtaken_count += step < last_applied_step_ ? 1 : 0;
    last_applied_step_ = std::max(last_applied_step_, step);
  }

  // Once all daemons have reported, a change that fits is permitted, whatever is still pending or moving.
  void check_fitting_change() {
    for (DaemonId id = 0; id < kDaemonCount; ++id) {
      if (!map::find_decoded<fb::Daemon>(map_.records, map::make_daemon_key(id))->up()) toggle_daemon_process(id);
    }
    disks_.recover_pgs(map_.records, 100);
    for (int round = 0; round < 2; ++round) send_reports(/*are_complete=*/true);
    for (int attempt = 0; attempt < 4; ++attempt) {
      const json change = draw_change();
      TestMap changed_map = map_;
      changed_map.adds_evidence = true;
      if (changed_map.apply_command(change).has_error()) continue;
      const DiskModel::Percents peaks = disks_.compute_percents(changed_map.records, /*keeps_held_copies=*/true);
      if (compare_usage(map_.records, changed_map.records).first > kLimitPercent - kRoundingPercent ||
          std::ranges::max(peaks | std::views::values) > kFullPercent - kRoundingPercent) {
        continue;
      }
      ++counts_.fitting_count;
      const std::optional<pb::Command> command = admit_command(change);
      EXPECT_TRUE(command && apply_permitted_command(*command)) << change << " fits, but is not applied";
    }
  }

  std::mt19937 random_;
  const json pools_;
  TestMap map_;
  Counts& counts_;
  DiskModel disks_;
  net::EventLoop loop_;
  EpochState state_;
  std::unique_ptr<Leader> leader_;
  ServiceTime now_{};
  uint64_t query_count_ = 0;
  std::vector<std::pair<int, pb::Command>> pending_commands_;  // With the step that permitted each.
  int last_applied_step_ = 0;
};

struct Scenario {
  const char* name;
  const char* pools;
};

class CapacitySimulationTest : public testing::TestWithParam<Scenario> {};

TEST_P(CapacitySimulationTest, NoSubsetOfThePermittedChangesOverfillsADaemon) {
  const char* seed_count_text = std::getenv("CLUSTERMAP_SEED_COUNT");
  Counts counts;
  for (int seed = 0; seed < (seed_count_text == nullptr ? 8 : std::stoi(seed_count_text)) && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CapacitySimulation(json::parse(GetParam().pools), seed, counts).run_steps();
  }
  // The runs have reached every outcome.
  for (const int count : {counts.applied_count - counts.shared_count, counts.shared_count, counts.overtaken_count,
                          counts.stale_count, counts.refused_count, counts.fitting_count}) {
    EXPECT_GE(count, 5);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Pools, CapacitySimulationTest,
    testing::Values(
        Scenario{"Replicated", R"([{"name": "a", "size": 3, "failure_domain": "rack", "placement_version": 2},
                                              {"name": "b", "size": 2, "failure_domain": "host", "placement_version": 2}])"},
        Scenario{"Sites", R"([{"name": "a", "size": 3, "failure_domain": "site", "placement_version": 2},
                                         {"name": "b", "size": 4, "failure_domain": "host", "copies_per_site": 2, "placement_version": 2}])"},
        Scenario{"Erasure",
                 R"([{"name": "a", "erasure": {"k": 4, "m": 2}, "failure_domain": "host", "placement_version": 2},
                                           {"name": "b", "size": 3, "failure_domain": "rack", "placement_version": 2}])"},
        Scenario{"Version1",
                 R"([{"name": "a", "erasure": {"k": 4, "m": 2}, "failure_domain": "host", "placement_version": 1},
                                            {"name": "b", "size": 3, "failure_domain": "rack", "placement_version": 1}])"}),
    [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace clustermap::module_support
