#include "clustermap-sim/subscriber_process.h"

#include <fmt/format.h>

#include <deque>
#include <random>

#include "clustermap-sim/caching_verifier.h"
#include "clustermap-sim/fleet.h"
#include "clustermap-sim/subscriber.h"

namespace clustermap::sim {
namespace {

constexpr size_t kSharedEpochCount = 4096;
constexpr uint32_t kSubscribersPerLibrarySubscriber = 500;
constexpr size_t kMaxStartingSubscribers = 64;
// A subscriber process polls its sockets. If it blocked on them, a relay on the same machine would pay for a wakeup per
// frame, which a remote subscriber does not cost it.
constexpr TimeNs kPollInterval = 1'000'000;

class SubscriberProcess {
 public:
  explicit SubscriberProcess(const std::filesystem::path& config_file)
      : config_file_(config_file),
        access_(load_cluster_access(config_file)),
        group_(access_.config, kPublishedSections, {.verifier = std::make_unique<CachingVerifier>(kSharedEpochCount)}),
        stalled_group_(access_.config, kPublishedSections,
                       {.verifier = std::make_unique<CachingVerifier>(kSharedEpochCount)}) {}

  void process_events() {
    group_.process_events({});
    if (!is_stalled_ && assignment_.stalled_count > 0) stalled_group_.process_events({});
    for (LightweightSubscriber* subscriber : std::exchange(restart_queue_, {})) subscriber->restart_session();
    start_pending_subscribers();
    send_due_reports();
  }

  nlohmann::json handle_request(ControlOperation operation, const nlohmann::json& argument) {
    switch (operation) {
      case ControlOperation::kGetTime:
        return get_time_ns();
      case ControlOperation::kGetProgress:
        return get_progress();
      case ControlOperation::kGetMeasurements:
        return recorder_.get_measurements();
      case ControlOperation::kStartDaemons:
        accept_assignment(argument);
        break;
      case ControlOperation::kStartClients:
        enqueue_subscribers(assignment_.daemon_count + assignment_.client_count + assignment_.stalled_count);
        break;
      case ControlOperation::kBeginMeasurement:
        recorder_.begin_measurement();
        is_stalled_ = true;
        break;
      case ControlOperation::kResumeStalled:
        is_stalled_ = false;
        break;
      case ControlOperation::kFailDaemons:
        fail_daemons(argument);
        break;
      case ControlOperation::kRestartDaemons:
        for (const DaemonId id : std::exchange(failed_daemon_ids_, {})) start_subscriber(id, false);
        break;
      case ControlOperation::kStopSubscribers:
        stop_subscribers();
        break;
    }
    return nullptr;
  }

 private:
  void accept_assignment(const Assignment& assignment) {
    if (assignment.cluster_id != access_.config.cluster_id) {
      throw std::invalid_argument(fmt::format("the coordinator uses cluster_id '{}', but {} has '{}'",
                                              assignment.cluster_id, config_file_.string(), access_.config.cluster_id));
    }
    assignment_ = assignment;
    next_index_ = assignment.process_index;
    enqueue_subscribers(assignment.daemon_count);
    map_source_.emplace(recorder_, SubscriberState{.is_live = false}, group_,
                        make_session_options(std::nullopt, std::string(kObserverName)), nullptr);
  }

  void enqueue_subscribers(uint32_t end_index) {
    for (; next_index_ < end_index; next_index_ += assignment_.process_count) pending_indexes_.push_back(next_index_);
  }

  client::SessionOptions make_session_options(std::optional<DaemonId> daemon_id, const std::string& name) {
    client::SessionOptions options{.daemon_id = daemon_id,
                                   .client_name = daemon_id ? "" : name,
                                   .instance_id = fmt::format("{:016x}", random_engine_()),
                                   .private_key = access_.derive_secret(name)};
    // One source address has about 28,000 ports for each relay address.
    const auto is_loopback = [](const net::Endpoint& member) { return member.host.starts_with("127."); };
    if (std::ranges::all_of(access_.config.members, is_loopback)) {
      options.source_address =
          fmt::format("127.1.{}.{}", assignment_.process_index / 200, 1 + assignment_.process_index % 200);
    }
    return options;
  }

  void start_pending_subscribers() {
    if (pending_indexes_.empty() || !map_source_->get_state().is_current) return;
    std::erase_if(starting_indexes_, [this](uint32_t index) { return subscribers_.at(index)->get_state().is_current; });
    while (!pending_indexes_.empty() && starting_indexes_.size() < kMaxStartingSubscribers) {
      start_subscriber(starting_indexes_.emplace_back(pending_indexes_.front()), true);
      pending_indexes_.pop_front();
    }
  }

  // Indexes enumerate the daemons, then the clients, then the stalled subscribers, which are instances of one client.
  void start_subscriber(uint32_t index, bool is_first_start) {
    const bool is_daemon = index < assignment_.daemon_count;
    const uint32_t number = is_daemon ? index : index - assignment_.daemon_count;
    const bool is_stalled = !is_daemon && number >= assignment_.client_count;
    const SubscriberState state{.is_daemon = is_daemon, .is_live = is_first_start && !is_stalled};
    client::SessionOptions options =
        is_daemon ? make_session_options(index, make_daemon_name(index))
                  : make_session_options(std::nullopt, make_client_name(is_stalled ? 0 : number));
    options.cached_epoch = map_source_->get_epoch();
    if (state.is_live && number % kSubscribersPerLibrarySubscriber == 1) {
      subscribers_[index] = create_library_subscriber(recorder_, state, config_file_, options);
      return;
    }
    const uint32_t preceding_library_count =
        (number + kSubscribersPerLibrarySubscriber - 2) / kSubscribersPerLibrarySubscriber;
    const bool drops_cache =
        !is_daemon && !is_stalled && number - preceding_library_count < assignment_.cacheless_count;
    subscribers_[index] = std::make_unique<LightweightSubscriber>(
        recorder_, state, is_stalled ? stalled_group_ : group_, options, drops_cache ? &restart_queue_ : nullptr);
  }

  FleetProgress get_progress() const {
    FleetProgress progress{.subscriber_count = static_cast<uint32_t>(pending_indexes_.size()),
                           .last_error = recorder_.get_last_error()};
    for (const auto& [index, subscriber] : subscribers_) {
      if (is_stalled_ && index >= assignment_.daemon_count + assignment_.client_count) break;
      const SubscriberState state = subscriber->get_state();
      ++progress.subscriber_count;
      progress.current_count += state.is_current ? 1 : 0;
      progress.up_count += state.is_daemon && subscriber->is_daemon_up() ? 1 : 0;
      progress.min_epoch = std::min(progress.min_epoch, state.epoch);
    }
    return progress;
  }

  void fail_daemons(const FailurePlan& plan) {
    for (const DaemonId id : plan.daemon_ids) {
      if (subscribers_.erase(id) > 0) failed_daemon_ids_.push_back(id);
    }
    const TimeNs now = get_time_ns();
    for (const FailureReport& report : plan.reports) {
      pending_reports_.push_back({report.reporter_id, report.target_id, now + report.time});
    }
  }

  void send_due_reports() {
    for (; !pending_reports_.empty() && pending_reports_.front().time <= get_time_ns(); pending_reports_.pop_front()) {
      const FailureReport& report = pending_reports_.front();
      if (const auto reporter = subscribers_.find(report.reporter_id); reporter != subscribers_.end()) {
        recorder_.record_report(report.reporter_id, report.target_id);
        reporter->second->report_failure(report.target_id);
      }
    }
  }

  void stop_subscribers() {
    subscribers_.erase(subscribers_.lower_bound(assignment_.daemon_count), subscribers_.end());
    for (const auto& [index, subscriber] : subscribers_) subscriber->shut_down_daemon();
  }

  std::filesystem::path config_file_;
  ClusterAccess access_;
  Assignment assignment_;
  std::mt19937_64 random_engine_{std::random_device()()};
  Recorder recorder_;
  client::SessionGroup group_;
  client::SessionGroup stalled_group_;
  bool is_stalled_ = false;
  // Downloads the map once. The lightweight subscribers start from its epoch, as from a cache on disk.
  std::optional<LightweightSubscriber> map_source_;
  std::map<uint32_t, std::unique_ptr<Subscriber>> subscribers_;
  uint32_t next_index_ = 0;
  std::deque<uint32_t> pending_indexes_;
  std::vector<uint32_t> starting_indexes_;
  LightweightSubscriber::RestartQueue restart_queue_;
  std::vector<DaemonId> failed_daemon_ids_;
  std::deque<FailureReport> pending_reports_;
};

}  // namespace

void run_subscriber_process(const std::filesystem::path& config_file, int control_descriptor) {
  const ControlChannel channel(control_descriptor);
  SubscriberProcess process(config_file);
  while (true) {
    const TimeNs next_poll_time = get_time_ns() + kPollInterval;
    process.process_events();
    if (!channel.wait_until_readable(std::max<TimeNs>(next_poll_time - get_time_ns(), 0))) continue;
    if (channel.is_closed()) return;
    const nlohmann::json request = channel.receive_message();
    channel.send_message(process.handle_request(request.at("operation"), request.at("argument")));
  }
}

}  // namespace clustermap::sim
