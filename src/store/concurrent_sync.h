#pragma once

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include "os/files.h"

namespace clustermap::store {

// Makes a file durable within the time of the store's sync. The file must have been written and synced up to its size,
// so that an overwrite changes no metadata.
class ConcurrentSync {
 public:
  ConcurrentSync(const os::File& file, const std::filesystem::path& store_path);

  // Calls `sync_store`, which must call fdatasync() on a file in `store_path`. The first `size_bytes` of the file are
  // durable on return. Throws std::system_error, or as `sync_store` does.
  void sync_with_store(size_t size_bytes, const std::function<void()>& sync_store);

 private:
  void run_tasks(const std::stop_token& stop_token);

  const os::File& file_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::packaged_task<void()> task_;
  std::jthread thread_;  // Not started if the store's flush of the device covers the file.
};

}  // namespace clustermap::store
