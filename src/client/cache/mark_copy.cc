#include "client/cache/mark_copy.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <tuple>

#include "base/encoding.h"
#include "client/cache/cache_files.h"
#include "os/file_size_limit.h"
#include "records/sha256.h"

namespace clustermap::client {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kCopyPrefix = "clustermap-mark-";

std::string make_copy_name(std::string_view mark_path) {
  const Digest digest = compute_sha256({mark_path});
  return std::string(kCopyPrefix) + encode_hex(to_view(digest).substr(0, 16));
}

// Returns no descriptor if `path` cannot be opened, or another user owns it.
UniqueDescriptor open_own_file(const Path& path, int flags) {
  UniqueDescriptor file(open(path.c_str(), flags | O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status{};
  const bool is_own = fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid();
  return is_own ? std::move(file) : UniqueDescriptor();
}

}  // namespace

MarkCopy::MarkCopy(const Path& mark_path, MarkCopyOptions options)
    : options_(std::move(options)), mark_path_(std::filesystem::weakly_canonical(mark_path)) {}

void MarkCopy::open_existing_file(uint64_t copy_id) {
  open_file(copy_id, 0);
  if (get_descriptor() < 0) open_file(0, 0);
}

void MarkCopy::select_new_file(uint64_t copy_id) {
  file_.reset();
  copy_id_ = copy_id;
}

bool MarkCopy::try_read_contents(std::span<std::byte> contents) const {
  return pread(get_descriptor(), contents.data(), contents.size(), 0) == std::ssize(contents);
}

void MarkCopy::replace_contents(std::span<const std::byte> contents) {
  if (get_descriptor() < 0) {
    open_file(0, O_CREAT | O_EXCL);
    if (get_descriptor() < 0) open_file(copy_id_, O_CREAT | O_EXCL);
    if (get_descriptor() < 0) return;
    // Shows an operator which cache the file belongs to.
    std::ignore = os::write_within_limit(get_descriptor(), mark_path_.data(), mark_path_.size(), std::ssize(contents));
    evict_unused_copies();
  }
  if (os::write_within_limit(get_descriptor(), contents.data(), contents.size(), 0) == std::ssize(contents)) return;
  std::ignore = ftruncate(get_descriptor(), 0);
}

void MarkCopy::remove_file() const {
  if (get_descriptor() >= 0) unlink(path_.c_str());
}

// If a concurrent eviction has the lock, the next process finds no copy.
void MarkCopy::open_file(uint64_t copy_id, int flags) {
  path_ = options_.directory / (make_copy_name(mark_path_) + (copy_id == 0 ? "" : "-" + std::to_string(copy_id)));
  file_.emplace(open_own_file(path_, flags));
  flock(get_descriptor(), LOCK_SH | LOCK_NB);
}

// Whether a copy's cache still exists is unknown: its disk may be detached, stalled or in another mount namespace.
void MarkCopy::evict_unused_copies() const try {
  const std::set<Path> paths = list_files(options_.directory, kCopyPrefix);
  if (paths.size() <= options_.max_unused_count) return;
  std::multimap<std::filesystem::file_time_type, Path, std::greater<>> paths_by_time;
  for (std::error_code error; const Path& path : paths) paths_by_time.emplace(last_write_time(path, error), path);
  size_t unused_count = 1;  // This process may crash too.
  for (const auto& [time, path] : paths_by_time) {
    const UniqueDescriptor file = open_own_file(path, 0);
    if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 || ++unused_count <= options_.max_unused_count) continue;
    unlink(path.c_str());
  }
} catch (const std::system_error&) {
  return;
}

}  // namespace clustermap::client
