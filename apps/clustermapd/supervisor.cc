#include "supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <list>
#include <nlohmann/json.hpp>

#include "base/backoff.h"
#include "net/child_process.h"
#include "net/connection.h"
#include "net/heartbeat.h"
#include "os/files.h"
#include "service_manager.h"

namespace clustermap::server {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kRestartBackoff{20ms, 2s};
// A child that has run this long restarts with the initial delay again.
constexpr auto kStableRunTime = 10s;
constexpr auto kShutdownTimeout = 5s;
constexpr auto kRequiredPathInterval = 500ms;
constexpr auto kCountsWriteTimeout = 500ms;
constexpr auto kStartExtensionInterval = 5s;
constexpr char kStartExtension[] = "EXTEND_TIMEOUT_USEC=90000000";
constexpr int kInitialMissedHeartbeatLimit = 30;

std::string describe_exit(int wait_status) {
  if (WIFSIGNALED(wait_status)) return fmt::format("signal={}", WTERMSIG(wait_status));
  return fmt::format("exit_status={}", WEXITSTATUS(wait_status));
}

class Supervisor {
 public:
  explicit Supervisor(std::filesystem::path restart_counts_file)
      : restart_counts_file_(std::move(restart_counts_file)) {}

  void run_children(const std::vector<ChildSpecification>& specifications, std::vector<net::Endpoint> endpoints) {
    for (const int signal_number : {SIGINT, SIGTERM}) loop_.handle_signal(signal_number, [this] { begin_shutdown(); });
    for (const ChildSpecification& specification : specifications) {
      restart_counts_[specification.role] = 0;
      children_.emplace_back(specification, loop_);
    }
    write_restart_counts();
    start_new_children();
    heartbeat_timer_.start_periodic(net::kHeartbeatInterval, [this] { kill_hung_children(); });
    if (std::getenv("NOTIFY_SOCKET") != nullptr) notify_when_listening(std::move(endpoints));
    loop_.run();
  }

 private:
  void start_new_children() {
    bool has_waiting_child = false;
    for (Child& child : children_) {
      if (child.start_time != net::Clock::time_point()) continue;
      const std::filesystem::path& path = child.specification.required_path;
      if (path.empty() || access(path.c_str(), F_OK) == 0) {
        start_child(child);
      } else {
        has_waiting_child = true;
      }
    }
    if (has_waiting_child) start_timer_.start_once(kRequiredPathInterval, [this] { start_new_children(); });
  }

  void kill_hung_children() {
    for (Child& child : children_) {
      if (!child.process || child.heartbeats == nullptr) continue;
      if (child.heartbeats->count_missed_heartbeats() < child.missed_heartbeat_limit) continue;
      spdlog::error("role_hung role={} timeout_s={}", child.specification.role,
                    child.missed_heartbeat_limit * net::kHeartbeatInterval / 1s);
      child.process->send_signal(SIGKILL);
      child.heartbeats.reset();
      // A callback that is only slow, and recurs after each start, then completes eventually.
      child.missed_heartbeat_limit *= 2;
    }
  }

  void notify_when_listening(std::vector<net::Endpoint> endpoints) {
    std::erase_if(endpoints, net::is_listening);
    if (endpoints.empty()) return notify_service_manager("READY=1");
    // Opening a large store may take any time. A role that keeps exiting still lets the start time out.
    const net::Clock::time_point now = net::Clock::now();
    if (now >= next_extension_time_) {
      notify_service_manager(kStartExtension);
      next_extension_time_ = now + kStartExtensionInterval;
    }
    readiness_timer_.start_once(20ms, [this, endpoints = std::move(endpoints)] { notify_when_listening(endpoints); });
  }

  struct Child {
    Child(ChildSpecification child_specification, net::EventLoop& loop)
        : specification(std::move(child_specification)), restart_timer(loop) {}

    ChildSpecification specification;
    std::optional<net::ChildProcess> process;
    std::unique_ptr<net::HeartbeatMonitor> heartbeats;
    int missed_heartbeat_limit = kInitialMissedHeartbeatLimit;
    net::Timer restart_timer;
    net::Clock::time_point start_time;
    Backoff::Duration restart_delay = kRestartBackoff.initial;
  };

  void start_child(Child& child) {
    child.start_time = net::Clock::now();
    try {
      child.heartbeats = std::make_unique<net::HeartbeatMonitor>();
      child.process.emplace(loop_, child.specification.arguments, child.heartbeats->get_child_socket(),
                            [this, &child](int wait_status) { handle_exit(child, describe_exit(wait_status)); });
    } catch (const std::system_error& error) {
      handle_exit(child, fmt::format("error={}", error.what()));
    }
  }

  void handle_exit(Child& child, const std::string& cause) {
    child.process.reset();
    if (shutdown_timer_.is_pending()) return stop_if_all_exited();
    if (net::Clock::now() - child.start_time >= kStableRunTime) child.restart_delay = kRestartBackoff.initial;
    spdlog::error("role_exited role={} {} restart_delay_ms={}", child.specification.role, cause,
                  child.restart_delay / 1ms);
    child.restart_timer.start_once(child.restart_delay, [this, &child] { start_child(child); });
    child.restart_delay = kRestartBackoff.get_next_delay(child.restart_delay);
    next_extension_time_ = net::Clock::now() + kStartExtensionInterval;
    ++restart_counts_[child.specification.role];
    write_restart_counts();
  }

  // The write precedes the restart unless the disk stalls, which must not stop the supervision.
  void write_restart_counts() try {
    if (restart_counts_file_.empty()) return;
    if (counts_write_.valid() && counts_write_.wait_for(0s) != std::future_status::ready)
      return counts_timer_.start_once(kCountsWriteTimeout, [this] { write_restart_counts(); });
    counts_write_ = std::async(
        std::launch::async,
        [file = restart_counts_file_, text = nlohmann::json(restart_counts_).dump()] { os::write_file(file, text); });
    if (counts_write_.wait_for(kCountsWriteTimeout) == std::future_status::ready) counts_write_.get();
  } catch (const std::system_error& error) {
    // A full disk must not end the roles that can still serve.
    spdlog::warn("restart_counts_not_written error={}", error.what());
  }

  void begin_shutdown() {
    if (shutdown_timer_.is_pending()) return;
    spdlog::info("stopping");
    start_timer_.cancel();
    shutdown_timer_.start_once(kShutdownTimeout, [this] { loop_.stop(); });
    for (Child& child : children_) {
      child.restart_timer.cancel();
      if (child.process) child.process->send_signal(SIGTERM);
    }
    stop_if_all_exited();
  }

  void stop_if_all_exited() {
    if (std::ranges::none_of(children_, [](const Child& child) { return child.process.has_value(); })) loop_.stop();
  }

  std::filesystem::path restart_counts_file_;
  net::EventLoop loop_;
  net::Timer shutdown_timer_{loop_};
  net::Timer readiness_timer_{loop_};
  net::Clock::time_point next_extension_time_ = net::Clock::now() + kStartExtensionInterval;
  net::Timer start_timer_{loop_};
  net::Timer heartbeat_timer_{loop_};
  net::Timer counts_timer_{loop_};
  std::future<void> counts_write_;
  std::list<Child> children_;
  std::map<std::string, uint64_t> restart_counts_;
};

}  // namespace

void supervise_children(const std::vector<ChildSpecification>& specifications,
                        const std::filesystem::path& restart_counts_file, std::vector<net::Endpoint> endpoints) {
  Supervisor(restart_counts_file).run_children(specifications, std::move(endpoints));
}

}  // namespace clustermap::server
