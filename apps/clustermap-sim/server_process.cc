#include "clustermap-sim/server_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <fstream>

#include "os/files.h"

namespace clustermap::sim {
namespace {

constexpr auto kRestartDelay = std::chrono::milliseconds(100);

std::filesystem::path find_server_program() {
  std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("clustermapd");
  if (!exists(program)) throw std::runtime_error(fmt::format("--agents needs {}", program.string()));
  return program;
}

void signal_process_tree(pid_t process_id, int signal_number) {
  if (process_id < 0) return;
  // A stopped process starts and reaps no child, so the ids stay valid.
  kill(process_id, SIGSTOP);
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process_id));
  for (pid_t child_id = 0; children >> child_id;) signal_process_tree(child_id, signal_number);
  kill(process_id, signal_number);
}

}  // namespace

ServerProcess::ServerProcess(net::EventLoop& loop, Recorder& recorder, Plan plan)
    : loop_(loop), recorder_(recorder), plan_(std::move(plan)), restart_timer_(loop) {
  start_process();
}

void ServerProcess::pause_process() const { signal_process_tree(process_->get_process_id(), SIGSTOP); }

void ServerProcess::kill_process() const { signal_process_tree(process_->get_process_id(), SIGKILL); }

void ServerProcess::start_process() {
  plan_.before_start();
  const os::File log(plan_.log_file, O_WRONLY | O_CREAT | O_APPEND, 0600);
  process_.emplace(
      loop_, plan_.arguments, -1, [this](int wait_status) { handle_exit(wait_status); },
      net::ChildProcess::Options{find_server_program(), log.get_descriptor()});
  plan_.after_start(process_->get_process_id());
}

void ServerProcess::handle_exit(int wait_status) {
  if (wait_status != 0 && !(WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGKILL)) {
    const std::vector<std::string> lines = absl::StrSplit(os::read_file(plan_.log_file), '\n', absl::SkipEmpty());
    recorder_.record_violation(plan_.arguments.front() + "_runs",
                               fmt::format("{} ended with wait status {}: {}", plan_.description, wait_status,
                                           lines.empty() ? "" : lines.back()));
  }
  restart_timer_.start_once(kRestartDelay, [this] { start_process(); });
}

std::string ServerProcess::read_feeding_relay() const {
  constexpr std::string_view kField = " relay=";
  const std::string log = os::read_file(plan_.log_file);
  const size_t position = log.find(kField, log.rfind("feed_started"));
  if (position == std::string::npos) return "";
  const size_t start = position + kField.size();
  return log.substr(start, log.find(' ', start) - start);
}

}  // namespace clustermap::sim
