#include "store/concurrent_sync.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

namespace clustermap::store {
namespace {

// A device runs one flush at a time, so two concurrent syncs on it take twice as long as one. But ext4 overwrites a
// block in place, and each of its syncs flushes the whole device. A copy-on-write file system, which includes XFS after
// a reflink, must also commit the block's new address. See journal/member-journal.md.
bool can_share_flush(const os::File& file, const std::filesystem::path& store_path) {
  struct stat file_status{};
  struct stat store_status{};
  struct statfs file_system{};
  return fstat(file.get_descriptor(), &file_status) == 0 && stat(store_path.c_str(), &store_status) == 0 &&
         file_status.st_dev == store_status.st_dev && fstatfs(file.get_descriptor(), &file_system) == 0 &&
         file_system.f_type == EXT4_SUPER_MAGIC;
}

}  // namespace

ConcurrentSync::ConcurrentSync(const os::File& file, const std::filesystem::path& store_path) : file_(file) {
  if (!can_share_flush(file, store_path)) thread_ = std::jthread(std::bind_front(&ConcurrentSync::run_tasks, this));
}

void ConcurrentSync::sync_with_store(size_t size_bytes, const std::function<void()>& sync_store) {
  if (!thread_.joinable()) {
    file_.check_result(
        sync_file_range(file_.get_descriptor(), 0, static_cast<off_t>(size_bytes),
                        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER),
        "cannot write ");
    return sync_store();
  }
  std::unique_lock lock(mutex_);
  task_ = std::packaged_task<void()>([this] { file_.check_result(fdatasync(file_.get_descriptor()), "cannot sync "); });
  std::future<void> result = task_.get_future();
  lock.unlock();
  condition_.notify_one();
  sync_store();
  result.get();
}

void ConcurrentSync::run_tasks(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait(lock, stop_token, [this] { return task_.valid(); })) return;
    std::packaged_task<void()> task = std::move(task_);
    lock.unlock();
    task();
  }
}

}  // namespace clustermap::store
