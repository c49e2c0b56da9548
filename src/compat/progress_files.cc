#include "compat/progress_files.h"

#include <endian.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

#include "records/sha256.h"

namespace clustermap::compat {
namespace {

constexpr size_t kNumberBytes = sizeof(uint64_t);

std::string encode_number(uint64_t number) {
  const uint64_t big_endian = htobe64(number);
  return {reinterpret_cast<const char*>(&big_endian), kNumberBytes};
}

uint64_t decode_number(std::string_view bytes, size_t index) {
  uint64_t big_endian = 0;
  std::memcpy(&big_endian, bytes.data() + index * kNumberBytes, kNumberBytes);
  return be64toh(big_endian);
}

std::string encode_counters(const GenerationCounters& counters) {
  std::string bytes =
      encode_number(counters.epoch) + encode_number(counters.command_index) + encode_number(counters.pool_id);
  return bytes.append(to_view(compute_sha256({bytes})));
}

// Returns zeros if `file` is absent, unreadable or damaged.
GenerationCounters read_counters(const std::filesystem::path& file) try {
  const std::string bytes = os::read_file(file);
  if (bytes.size() < 3 * kNumberBytes) return {};
  const GenerationCounters counters{decode_number(bytes, 0), decode_number(bytes, 1),
                                    static_cast<PoolId>(decode_number(bytes, 2))};
  return bytes.starts_with(encode_counters(counters)) ? counters : GenerationCounters();
} catch (const std::system_error&) {
  return {};
}

// The other half of the margin covers the epochs that are published while this one is written.
bool needs_sync(const GenerationCounters& counters, const GenerationCounters& synced) {
  return counters.epoch >= synced.epoch + kMaxUnsyncedCounters.epoch / 2 ||
         counters.command_index >= synced.command_index + kMaxUnsyncedCounters.command_index / 2 ||
         counters.pool_id >= synced.pool_id + kMaxUnsyncedCounters.pool_id / 2;
}

}  // namespace

ProgressFiles::ProgressFiles(const std::filesystem::path& member_directory)
    : position_file_(member_directory / kPositionFileName, kSyncPositionBytes),
      epoch_file_(member_directory / "epoch.bin", kNumberBytes),
      counters_path_(member_directory / kCountersFileName) {}

MemberProgress ProgressFiles::read_progress() const {
  const os::ProgressFile::Contents position = position_file_.read_contents();
  const os::ProgressFile::Contents epoch = epoch_file_.read_contents();
  return {position.store_identity, position.value, epoch.store_identity,
          epoch.value.empty() ? 0 : decode_number(epoch.value, 0), read_counters(counters_path_)};
}

void ProgressFiles::record_progress(const ProgressUpdate& update) {
  if (!update.sync_position.empty()) position_file_.write_contents(update.store_identity, update.sync_position);
  if (update.epoch) record_epoch(update.store_identity, *update.epoch);
  raise_counters(update.counters);
}

void ProgressFiles::record_epoch(std::string_view store_identity, EpochNumber epoch) try {
  epoch_file_.write_contents(store_identity, encode_number(epoch));
  has_written_epoch_ = true;
} catch (const std::system_error& error) {
  // Only the creation needs free space outside the store, which must not be a condition for voting.
  if (has_written_epoch_ || !epoch_file_.read_contents().value.empty()) throw;
  if (!std::exchange(has_logged_epoch_failure_, true)) spdlog::warn("epoch_not_recorded error={}", error.what());
}

void ProgressFiles::raise_counters(const GenerationCounters& counters) try {
  if (!counters_epoch_) counters_epoch_ = read_counters(counters_path_).epoch;
  if (counters.epoch <= *counters_epoch_) return;
  counters_epoch_ = counters.epoch;
  if (!counters_output_) counters_output_.emplace(counters_path_, O_WRONLY | O_CREAT, 0600);
  const std::string bytes = encode_counters(counters);
  counters_output_->check_result(pwrite(counters_output_->get_descriptor(), bytes.data(), bytes.size(), 0),
                                 "cannot write ");
  if (synced_counters_ && !needs_sync(counters, *synced_counters_)) return;
  counters_output_->sync_to_disk();
  if (!synced_counters_) os::sync_parent_directory(counters_path_);
  synced_counters_ = counters;
} catch (const std::system_error& error) {
  if (!std::exchange(has_logged_counters_failure_, true)) spdlog::error("counters_not_recorded error={}", error.what());
}

void ProgressFiles::remove_files() const {
  for (const auto& path : {position_file_.get_path(), epoch_file_.get_path(), counters_path_})
    std::filesystem::remove(path);
  os::sync_parent_directory(counters_path_);
}

}  // namespace clustermap::compat
