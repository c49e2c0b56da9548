#include "node_file_syncer.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "net/denied_keys.h"
#include "os/file_sync.h"
#include "os/signal_blocker.h"

namespace clustermap::server {
namespace {

namespace fs = std::filesystem;

void log_failure(const std::function<void()>& sync) try { sync(); } catch (const std::system_error& error) {
  spdlog::warn("file_not_synced error={}", error.what());
}

void sync_file(const fs::path& file) {
  log_failure([&] {
    os::sync_path(file);
    os::sync_path(file.parent_path());
  });
}

}  // namespace

NodeFileSyncer::NodeFileSyncer(const NodeConfig& config)
    : files_{config.file, config.tls.ca_file, config.tls.identity_file, net::get_denied_keys_file(config.tls.ca_file)},
      notifications_(inotify_init1(IN_CLOEXEC)),
      stop_event_(eventfd(0, EFD_CLOEXEC)) {
  const fs::path directory = config.file.parent_path();
  for (const fs::path& file : files_) {
    if (inotify_add_watch(notifications_.get(), file.parent_path().c_str(), IN_CLOSE_WRITE | IN_MOVED_TO) < 0)
      spdlog::warn("file_not_watched file={}", file.string());
    if (file.parent_path() != directory) sync_file(file);
  }
  for (const fs::path& path : {directory, config.module_directory})
    log_failure([&] { os::sync_directory_files(path); });
  if (notifications_.get() < 0 || stop_event_.get() < 0) return;
  const os::SignalBlocker signal_blocker;
  thread_ = std::jthread([this] { sync_changed_files(); });
}

NodeFileSyncer::~NodeFileSyncer() { eventfd_write(stop_event_.get(), 1); }

void NodeFileSyncer::sync_changed_files() const {
  std::array<pollfd, 2> descriptors{{{notifications_.get(), POLLIN, 0}, {stop_event_.get(), POLLIN, 0}}};
  alignas(inotify_event) std::array<char, 4096> buffer{};
  while (poll(descriptors.data(), descriptors.size(), -1) < 0 || descriptors[1].revents == 0) {
    const ssize_t size = descriptors[0].revents == 0 ? 0 : read(notifications_.get(), buffer.data(), buffer.size());
    for (ssize_t offset = 0; offset < size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(&buffer[offset]);
      offset += static_cast<ssize_t>(sizeof event + event.len);
      for (const fs::path& file : files_) {
        // An event without a name reports lost events.
        if (event.len == 0 || file.filename() == event.name) sync_file(file);
      }
    }
  }
}

}  // namespace clustermap::server
