#include "clustermap-sim/agent_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/wait.h>

#include "clustermap/private_key.h"
#include "os/files.h"

namespace clustermap::sim {
namespace {

constexpr auto kRestartDelay = std::chrono::milliseconds(100);

std::filesystem::path find_server_program() {
  std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("clustermapd");
  if (!exists(program)) throw std::runtime_error(fmt::format("--agents needs {}", program.string()));
  return program;
}

// The kernel queues a burst of woken agents on the few cores of their relays while others idle, and lets them preempt
// those relays. Neither happens between real hosts. See journal/host-agent.md.
void assign_core(pid_t process_id, uint32_t host_index) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  uint32_t skip_count = host_index % CPU_COUNT(&cores);
  int core = 0;
  while (!CPU_ISSET(core, &cores) || skip_count-- > 0) ++core;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  sched_setaffinity(process_id, sizeof cores, &cores);
  const sched_param parameters{};
  sched_setscheduler(process_id, SCHED_BATCH, &parameters);
}

}  // namespace

AgentProcess::AgentProcess(net::EventLoop& loop, Recorder& recorder, const Options& options,
                           const ClusterAccess& access, uint32_t host_index)
    : loop_(loop),
      recorder_(recorder),
      host_index_(host_index),
      is_pinned_(!options.has_joined),
      host_(make_agent_host_name(host_index)),
      directory_(options.scratch_directory / host_),
      socket_path_(directory_ / "agent.sock"),
      log_file_(directory_ / "log"),
      cache_directory_(directory_ / access.config.cluster_id),
      restart_timer_(loop) {
  const std::filesystem::path key_file = directory_ / "key.pem";
  if (create_directories(directory_)) PrivateKey(access.derive_secret(make_agent_name(host_))).save_file(key_file);
  if (exists(log_file_)) counted_log_bytes_ = file_size(log_file_);
  arguments_ = {"agent",  "--config",    options.config_file, "--host",   host_,       "--key",
                key_file, "--state-dir", directory_,          "--socket", socket_path_};
  start_process();
}

void AgentProcess::restart_without_cache() {
  drops_cache_ = true;
  process_->send_signal(SIGKILL);
}

void AgentProcess::flush_counts() {
  const std::string log = os::read_file(log_file_);
  const std::string new_lines = log.substr(std::exchange(counted_log_bytes_, log.size()));
  const auto count_occurrences = [&](const char* text) {
    return std::vector<absl::string_view>(absl::StrSplit(new_lines, text)).size() - 1;
  };
  recorder_.count_feed_starts(count_occurrences("feed_started"), count_occurrences("cause=rebalance"));
  recorder_.count_generations(count_occurrences("generation_started"), count_occurrences("cause=compaction"));
}

void AgentProcess::start_process() {
  if (std::exchange(drops_cache_, false)) remove_all(cache_directory_);
  const os::File log(log_file_, O_WRONLY | O_CREAT | O_APPEND, 0600);
  process_.emplace(
      loop_, arguments_, -1, [this](int wait_status) { handle_exit(wait_status); },
      net::ChildProcess::Options{find_server_program(), log.get_descriptor()});
  if (is_pinned_) assign_core(process_->get_process_id(), host_index_);
}

void AgentProcess::handle_exit(int wait_status) {
  if (wait_status != 0 && !(WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGKILL)) {
    const std::vector<std::string> lines = absl::StrSplit(os::read_file(log_file_), '\n', absl::SkipEmpty());
    recorder_.record_violation("agent_runs", fmt::format("the agent of {} ended with wait status {}: {}", host_,
                                                         wait_status, lines.empty() ? "" : lines.back()));
  }
  restart_timer_.start_once(kRestartDelay, [this] { start_process(); });
}

}  // namespace clustermap::sim
