#include "store/generation_counters.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "records/sha256.h"
#include "store/database.h"

namespace clustermap::store {
namespace {

std::string encode_counters(const GenerationCounters& counters) {
  std::string bytes =
      encode_number(counters.epoch) + encode_number(counters.command_index) + encode_number(counters.pool_id);
  return bytes.append(to_view(compute_sha256({bytes})));
}

// The other half of the margin covers the epochs that are published while this one is written.
bool needs_sync(const GenerationCounters& counters, const GenerationCounters& synced) {
  return counters.epoch >= synced.epoch + kMaxUnsyncedCounters.epoch / 2 ||
         counters.command_index >= synced.command_index + kMaxUnsyncedCounters.command_index / 2 ||
         counters.pool_id >= synced.pool_id + kMaxUnsyncedCounters.pool_id / 2;
}

}  // namespace

std::optional<GenerationCounters> read_counters(const std::filesystem::path& file) try {
  const std::string bytes = os::read_file(file);
  if (bytes.size() < 3 * kNumberBytes) return std::nullopt;
  const auto decode_field = [&](size_t index) { return decode_number(bytes.substr(index * kNumberBytes)); };
  const GenerationCounters counters{decode_field(0), decode_field(1), static_cast<PoolId>(decode_field(2))};
  return bytes.starts_with(encode_counters(counters)) ? std::optional(counters) : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

CountersFile::CountersFile(std::filesystem::path path)
    : path_(std::move(path)), epoch_(read_counters(path_).value_or(GenerationCounters()).epoch) {}

void CountersFile::raise_counters(const GenerationCounters& counters) try {
  if (counters.epoch <= epoch_) return;
  epoch_ = counters.epoch;
  if (!output_) output_.emplace(path_, O_WRONLY | O_CREAT, 0600);
  const std::string bytes = encode_counters(counters);
  output_->check_result(pwrite(output_->get_descriptor(), bytes.data(), bytes.size(), 0), "cannot write ");
  if (synced_counters_ && !needs_sync(counters, *synced_counters_)) return;
  output_->sync_to_disk();
  if (!synced_counters_) os::sync_parent_directory(path_);
  synced_counters_ = counters;
} catch (const std::system_error& error) {
  if (!std::exchange(has_logged_failure_, true)) spdlog::error("counters_not_recorded error={}", error.what());
}

}  // namespace clustermap::store
