#include "store/scrubber.h"

#include <fcntl.h>

#include "os/files.h"
#include "store/manifest_check.h"

namespace clustermap::store {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kBytesPerCall = 4 << 20;
constexpr std::chrono::hours kPassInterval{1};

// Returns the size of the file, or 0 if it has been deleted.
int64_t evict_from_page_cache(const fs::path& path) try {
  const os::File file(path, O_RDONLY);
  posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  return static_cast<int64_t>(fs::file_size(path));
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw StoreError(error.what());
  return 0;
}

}  // namespace

void Scrubber::start_pass(RocksTables& tables) {
  // A write-ahead log cannot be verified while it is written, so its rows move to table files. Opening does that too.
  if (next_pass_time_) tables.flush_memtables();
  for (const fs::path& file : fs::directory_iterator(store_path_)) {
    if (file.filename().string().starts_with("MANIFEST-")) evict_from_page_cache(file);
  }
  check_manifest(store_path_);
  remaining_files_ = tables.list_table_files();
}

void Scrubber::continue_scrub(RocksTables& tables, TimePoint now) {
  if (remaining_files_.empty()) {
    if (next_pass_time_ && now < *next_pass_time_) return;
    start_pass(tables);
  }
  available_bytes_ = std::min<int64_t>(available_bytes_, 0) + kBytesPerCall;
  for (; available_bytes_ > 0 && !remaining_files_.empty(); remaining_files_.pop_back()) {
    available_bytes_ -= evict_from_page_cache(remaining_files_.back());
    tables.verify_table_file(remaining_files_.back());
  }
  if (remaining_files_.empty()) next_pass_time_ = now + kPassInterval;
}

}  // namespace clustermap::store
