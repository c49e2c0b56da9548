#include "clustermap-sim/scratch_directory.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "os/system_call.h"

namespace clustermap::sim {
namespace {

constexpr int kMaxAttemptCount = 20;

// An attempt fails while agents that are about to be killed still create files.
[[noreturn]] void remove_after_close(const std::filesystem::path& directory, int socket) {
  setsid();
  std::signal(SIGTERM, SIG_IGN);
  dup2(socket, STDIN_FILENO);
  closefrom(STDOUT_FILENO);
  char byte = 0;
  TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1));
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    std::error_code error;
    remove_all(directory, error);
    if (!error) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  _exit(0);
}

}  // namespace

ScratchDirectory::ScratchDirectory() {
  std::string pattern = std::filesystem::temp_directory_path() / "clustermap-sim-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) throw std::system_error(errno, std::generic_category(), pattern);
  path_ = pattern;
  SocketPair sockets = create_socket_pair();
  child_id_ = check_system_call(fork(), "fork");
  if (child_id_ == 0) remove_after_close(path_, sockets.remote.get());
  socket_.emplace(std::move(sockets.local));
}

ScratchDirectory::~ScratchDirectory() {
  socket_.reset();
  TEMP_FAILURE_RETRY(waitpid(child_id_, nullptr, 0));
}

}  // namespace clustermap::sim
