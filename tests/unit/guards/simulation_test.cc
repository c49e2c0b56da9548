// Runs the gateway's admission, the controller's check and the module together, on a simulated clock. Gateways lag and
// pause, the leader changes while its predecessor still answers, and submissions are delayed, repeated or unanswered.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "base/encoding.h"
#include "controller/copy_guard.h"
#include "gateway/commands/command_admission.h"
#include "map/copies.h"
#include "replica/placement_hold.h"
#include "unit/guards/storage_model.h"

namespace clustermap::module_support {
namespace {

using namespace std::chrono_literals;
using Admission = gateway::CommandAdmission;
using Time = std::chrono::milliseconds;

constexpr DaemonId kDaemonCount = 24;

class Simulation {
 public:
  explicit Simulation(uint32_t seed) : engine_(seed), has_failures_(seed % 2 == 0) {
    map_.adds_evidence = false;
    storage_.recover_pgs(map_.records);
    for (DaemonId id = 0; id < kDaemonCount; ++id)
      apply_directly(make_fullness_command(map_.records, id), kControllerPrincipal);
  }

  void run_faults() {
    for (Time time{}; time < 60s; time += Time(draw_number(400))) schedule_event(time, [this] { run_random_action(); });
    for (Time time{}; time < 110s; time += 2s) schedule_event(time, [this] { send_reports(); });
    run_events();
    for (const Request& request : requests_) check_outcome(request);
  }

  // Under constant ordinary traffic, a safe command passes at once on a new leader.
  void check_liveness() {
    is_calm_ = true;
    for (DaemonId id = 0; id < kDaemonCount; ++id) restore_daemon(id);
    storage_.recover_pgs(map_.records);
    change_leader();
    schedule_event(1s, [this] { send_reports(); });
    for (Time time{}; time < 2s; time += 5ms) {
      schedule_event(time, [this, time] {
        apply_directly({{"type", "blocklist.add"}, {"client", "vm-0"}, {"instance_id", time.count()}});
        apply_directly({{"type", "pool.update"}, {"name", "volumes"}, {"quota_bytes", time.count()}});
      });
    }
    start_request(make_daemon_command("replace", 0));
    run_events();
    const pb::SubmitAnswer& answer = requests_.back().outcome.value();
    EXPECT_TRUE(answer.has_result() && !answer.result().has_error()) << answer.refused().message();
    EXPECT_EQ(requests_.back().submission_count, 1);
    EXPECT_LT(requests_.back().duration, 2s);
  }

  // A stop passes although a change of placement reaches the leader after every verdict.
  void check_liveness_under_reweights() {
    for (DaemonId id = 0; id < kDaemonCount; ++id) restore_daemon(id);
    storage_.recover_pgs(map_.records);
    send_reports();
    json creation = make_daemon_creation(kDaemonCount, kDaemonCount, 0);
    creation["weight"] = 0.000001;
    apply_directly(creation);
    for (Time time{}; time < 1s; time += 2ms) {
      const json body{{"type", "daemon.reweight"}, {"id", kDaemonCount}, {"weight", time % 4ms == 0ms ? 2e-6 : 1e-6}};
      schedule_event(time, [this, body] { submit_placement_change(body); });
    }
    start_request(make_daemon_command("mark_down", 0));
    run_events();
    const pb::SubmitAnswer& answer = requests_.back().outcome.value();
    EXPECT_TRUE(answer.has_result() && !answer.result().has_error()) << answer.refused().message();
    EXPECT_LE(requests_.back().submission_count, 3);
  }

  int applied_count = 0;
  int stale_count = 0;

 private:
  struct Request {
    Admission admission;
    std::string id;
    Time start_time;
    size_t version_index;  // Of its gateway's records.
    Time duration{};
    int submission_count = 0;
    std::optional<pb::SubmitAnswer> outcome{};
  };
  struct Controller {
    Time start_time{};
    size_t version_index = 0;
    controller::StatusTable table{};
    controller::PgAnalyzer analyzer{};
  };

  uint32_t draw_number(size_t count) { return engine_() % count; }
  // Some delays are pauses, which can exceed the lifetime of evidence.
  Time draw_delay() {
    return Time(1 + draw_number(is_calm_ || draw_number(12) > 0 ? 20 : draw_number(3) > 0 ? 3000 : 35'000));
  }
  Admission::Clock::time_point get_time() const { return Admission::Clock::time_point(now_); }
  void schedule_event(Time delay, std::function<void()> event) { events_.emplace(now_ + delay, std::move(event)); }

  void run_events() {
    while (!events_.empty()) {
      auto event = events_.extract(events_.begin());
      map_.timestamp_ms += (event.key() - now_).count();
      now_ = event.key();
      event.mapped()();
    }
  }

  // The epoch of a version is its index plus one.
  void seal_epoch() {
    const RecordSet previous = versions_.empty() ? RecordSet() : versions_.back();
    versions_.push_back(map_.records);
    history_.add_epoch(map_.records, versions_.size(), list_placement_changes(previous, map_.records), now_);
    map_.epoch = versions_.size() + 1;
    storage_.drop_down_copies(map_.records);
  }

  void apply_directly(const json& body, std::string_view principal = "admin") {
    if (!map_.apply_command(body, principal).has_error()) seal_epoch();
  }

  void submit_placement_change(const json& body) {
    if (!placement_hold_.is_active(now_)) return apply_directly(body);
    schedule_event(2ms, [this, body] { submit_placement_change(body); });
  }

  void restore_daemon(DaemonId id) {
    const auto* daemon = map::find_decoded<fb::Daemon>(map_.records, map::make_daemon_key(id));
    const std::string host = daemon->host()->str();
    json boot = make_daemon_boot(id, daemon->up_from_epoch());
    boot["public_key"] = encode_base64(map::to_view(daemon->public_key()));
    if (!daemon->up()) apply_directly(boot, kControllerPrincipal);
    apply_directly(make_fullness_command(map_.records, id), kControllerPrincipal);
    apply_directly(make_daemon_command("mark_in", id));
    apply_directly({{"type", "maintenance.exit"}, {"scope", "host:" + host}});
  }

  void change_leader() {
    std::swap(controllers_[0], controllers_[1]);
    placement_hold_ = {};
    controllers_[0] = {now_, versions_.size() - 1};
  }

  void send_reports() {
    Controller& leader = controllers_[0];
    leader.version_index = versions_.size() - 1;
    leader.table.remove_expired_reports(now_);
    for (const auto& report : storage_.make_reports(map_.records, versions_.size()))
      leader.table.add_notice(map_.records, report, now_);
  }

  json draw_guarded_command() {
    const DaemonId id = draw_number(kDaemonCount);
    if (draw_number(3) == 0) return {{"type", "maintenance.enter"}, {"scope", fmt::format("host:host-{}", id / 2)}};
    return make_daemon_command(draw_number(2) == 0 ? "mark_down" : "replace", id);
  }

  // A PG that moves onto a daemon after its check and then loses another copy is the same as one that does so after
  // the command. The checker cannot tell that order, so a run has either failures or movements.
  json draw_unguarded_command() {
    const DaemonId id = draw_number(kDaemonCount);
    if (has_failures_) return make_daemon_command("mark_down", id, /*is_forced=*/true);
    if (draw_number(2) == 0) return make_daemon_command("mark_out", id);
    return {{"type", "daemon.reweight"}, {"id", id}, {"weight", 1 + draw_number(12)}};
  }

  void run_random_action() {
    const uint32_t choice = draw_number(100);
    if (choice < 25) return start_request(draw_guarded_command());
    if (choice < 30) return start_request(make_batch({draw_unguarded_command(), draw_guarded_command()}));
    if (choice < 34) return apply_directly(draw_unguarded_command());
    if (choice < 36) return change_leader();
    if (choice < 70) {
      storage_.recover_pgs(map_.records);
      return send_reports();
    }
    for (int count = 0; count < 8; ++count) restore_daemon(draw_number(kDaemonCount));
  }

  void start_request(const json& body) {
    const size_t lag = is_calm_ ? 0 : draw_number(std::min<size_t>(versions_.size(), 40));
    Request& request =
        requests_.emplace_back(Request{Admission({.may_be_retry = true}, get_time()), std::to_string(requests_.size()),
                                       now_, versions_.size() - 1 - lag});
    pb::Command command = make_command(body.dump());
    command.set_request_id(request.id);
    dispatch_effect(request, request.admission.start(std::move(command)));
  }

  void dispatch_effect(Request& request, Admission::Effect effect) {
    schedule_event(draw_delay(), [this, &request, effect = std::move(effect)]() mutable {
      std::visit([&](auto& alternative) { perform_effect(request, alternative); }, effect);
    });
  }

  void perform_effect(Request& request, Admission::WaitForReadBarrier&) {
    request.version_index = versions_.size() - 1;
    dispatch_effect(request, request.admission.handle_read_barrier({}));
  }

  void perform_effect(Request& request, Admission::RunDryRun& effect) {
    RecordSet records = versions_[request.version_index];
    effect.invocation.set_timestamp_ms(map_.timestamp_ms);
    const pb::InvocationResult result = invoke_natively(records, abi::Operation::kAdmit, effect.invocation);
    dispatch_effect(request, request.admission.handle_dry_run(effect.invocation, &result));
  }

  void perform_effect(Request&, Admission::FindFeatureGap&) { ADD_FAILURE() << "no command needs a feature"; }

  void perform_effect(Request& request, Admission::QueryController& effect) {
    Controller& node = controllers_[is_calm_ || draw_number(8) > 0 ? 0 : 1];
    node.version_index = std::max(node.version_index, request.version_index);
    node.analyzer.set_inputs(versions_[node.version_index], node.table);
    controller::CopyGuardContext context{.epoch = node.version_index + 1,
                                         .versions = history_.copy_versions(),
                                         .are_reports_pending = now_ - node.start_time < 6s};
    std::erase_if(context.versions, [&](const auto& version) { return version.first_epoch > context.epoch; });
    const auto answer = controller::check_copies(node.analyzer, effect.query, context);
    if (answer) return dispatch_effect(request, request.admission.handle_controller_answer(*answer));
    schedule_event(250ms, [this, &request, effect]() mutable { perform_effect(request, effect); });
  }

  void perform_effect(Request& request, Admission::SubmitCommand& effect) {
    ++request.submission_count;
    if (draw_number(4) == 0) schedule_event(draw_delay() * 20, [this, effect] { commit_command(effect.command); });
    pb::SubmitAnswer answer;
    *answer.mutable_result() = commit_command(effect.command);
    if (!is_calm_ && draw_number(20) == 0) answer.mutable_unknown()->set_code("timeout");
    dispatch_effect(request, request.admission.handle_submit_answer(answer, get_time()));
  }

  void perform_effect(Request& request, Admission::StartTimer& effect) {
    schedule_event(std::chrono::duration_cast<Time>(effect.max_delay),
                   [this, &request] { dispatch_effect(request, request.admission.handle_timer()); });
  }

  void perform_effect(Request& request, Admission::FindResult&) {
    const auto result = results_.find(request.id);
    dispatch_effect(request,
                    request.admission.handle_recorded_result(result == results_.end() ? nullptr : &result->second));
  }

  void perform_effect(Request& request, Admission::Finish& effect) {
    request.outcome = effect.answer;
    request.duration = now_ - request.start_time;
  }

  pb::CommandResult commit_command(const pb::Command& command) {
    if (results_.contains(command.request_id())) return results_[command.request_id()];
    const pb::InvocationResult outcome = map_.run_operation(abi::Operation::kApply, command);
    pb::CommandResult result;
    if (outcome.has_error()) *result.mutable_error() = outcome.error();
    result.set_request_id(command.request_id());
    placement_hold_.record_result(result.request_id(), result, now_);
    if (outcome.error().code() == ErrorCode::kStaleEvidence) {
      ++stale_count;
      return result;
    }
    if (!outcome.has_error()) check_remaining_copies(json::parse(command.body()));
    seal_epoch();
    return results_[command.request_id()] = result;
  }

  // Call it before the model learns of the command.
  void check_remaining_copies(const json& body) {
    const json& command = body.contains("commands") ? body["commands"].back() : body;
    const auto get_daemon = [this](DaemonId id) {
      return map::find_decoded<fb::Daemon>(map_.records, map::make_daemon_key(id));
    };
    const auto is_target = [&](DaemonId id) {
      // A forced command of the batch may have taken the daemon down.
      if (body.contains("commands") && body["commands"][0].value("force", false) && body["commands"][0]["id"] == id)
        return false;
      return command.contains("id") ? command["id"] == id : command["scope"] == "host:" + get_daemon(id)->host()->str();
    };
    const auto is_available = [&](DaemonId id) {
      return get_daemon(id)->up() && map::find_maintenance_scope(map_.records, *get_daemon(id)).empty();
    };
    ++applied_count;
    for (const auto& [pg, ids] : storage_.copies) {
      if (std::ranges::none_of(ids, is_target)) continue;
      const uint32_t min_size = map::find_decoded<fb::Pool>(map_.records, map::make_pool_key(pg.first))->min_size();
      ASSERT_GE(std::ranges::count_if(ids, is_available), min_size)
          << body << " for PG " << pg.second << " of pool " << pg.first;
    }
  }

  void check_outcome(const Request& request) {
    ASSERT_TRUE(request.outcome) << request.id;
    const auto result = results_.find(request.id);
    if (request.outcome->has_refused()) {
      EXPECT_EQ(request.submission_count, 0) << request.id;
    } else if (request.outcome->has_result()) {
      ASSERT_NE(result, results_.end()) << request.id;
      EXPECT_EQ(result->second.error().code(), request.outcome->result().error().code()) << request.id;
    }
  }

  std::mt19937 engine_;
  const bool has_failures_;
  bool is_calm_ = false;
  Time now_{};
  std::multimap<Time, std::function<void()>> events_;
  TestMap map_ = make_small_map();
  std::vector<RecordSet> versions_;
  controller::PlacementHistory history_{30s};
  replica::PlacementHold placement_hold_;
  StorageModel storage_;
  std::array<Controller, 2> controllers_;  // The leader's and its predecessor's.
  std::deque<Request> requests_;
  std::map<std::string, pb::CommandResult> results_;  // By request id.
};

class GuardSimulationTest : public testing::TestWithParam<uint32_t> {};

constexpr uint32_t kSeedsPerTest = 10;

TEST_P(GuardSimulationTest, NoCommandLeavesTooFewCopies) {
  int applied_count = 0;
  int stale_count = 0;
  for (uint32_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Simulation simulation(seed);
    simulation.run_faults();
    simulation.check_liveness();
    if (seed == GetParam()) simulation.check_liveness_under_reweights();
    applied_count += simulation.applied_count;
    stale_count += simulation.stale_count;
  }
  EXPECT_GT(applied_count, 5 * kSeedsPerTest);
  EXPECT_GT(stale_count, kSeedsPerTest);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GuardSimulationTest, testing::Range(0U, 6 * kSeedsPerTest, kSeedsPerTest));

}  // namespace
}  // namespace clustermap::module_support
