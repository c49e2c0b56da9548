#include "clustermap-sim/agent_process.h"

#include <absl/strings/str_split.h>
#include <sched.h>

#include "clustermap/private_key.h"
#include "os/files.h"

namespace clustermap::sim {
namespace {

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
    : recorder_(recorder),
      host_(make_agent_host_name(host_index)),
      directory_(options.scratch_directory / host_),
      socket_path_(directory_ / "agent.sock"),
      log_file_(directory_ / "log") {
  const std::filesystem::path key_file = directory_ / "key.pem";
  if (create_directories(directory_)) PrivateKey(access.derive_secret(make_agent_name(host_))).save_file(key_file);
  if (exists(log_file_)) counted_log_bytes_ = file_size(log_file_);
  ServerProcess::Plan plan{.arguments = {"agent", "--config", options.config_file, "--host", host_, "--key", key_file,
                                         "--state-dir", directory_, "--socket", socket_path_},
                           .log_file = log_file_,
                           .description = "the agent of " + host_};
  plan.before_start = [this, cache_directory = directory_ / access.config.cluster_id] {
    if (std::exchange(drops_cache_, false)) remove_all(cache_directory);
  };
  if (!options.has_joined) plan.after_start = [host_index](pid_t process_id) { assign_core(process_id, host_index); };
  process_.emplace(loop, recorder, std::move(plan));
}

void AgentProcess::restart_without_cache() {
  drops_cache_ = true;
  process_->kill_process();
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

}  // namespace clustermap::sim
