#include "replica/server/published_epoch_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "os/files.h"
#include "protocol/framing.h"
#include "store/rewind.h"

namespace clustermap::replica {
namespace {

constexpr size_t kMaxObsoleteBytes = 4 << 20;
// A single stall of this file's disk must not defer all later syncs for as long.
constexpr net::Clock::duration kMaxSyncDeferral = std::chrono::milliseconds(250);

std::string read_contents(const std::filesystem::path& path) try {
  return os::read_file(path);
} catch (const std::system_error&) {
  return "";
}

// Returns the message of a failure, or an empty string.
std::string write_contents(const std::filesystem::path& path, const std::string& bytes, bool replaces_file) try {
  if (replaces_file) {
    os::write_file(path, bytes);
  } else {
    os::File(path, O_WRONLY | O_CREAT | O_APPEND, 0600).write_all(bytes);
  }
  return "";
} catch (const std::system_error& error) {
  return error.what();
}

std::string sync_contents(const std::filesystem::path& path, bool syncs_directory) try {
  os::File(path, O_WRONLY).sync_to_disk();
  if (syncs_directory) os::sync_parent_directory(path);
  return "";
} catch (const std::system_error& error) {
  return error.what();
}

// Advances `state`, and returns the row of the history for it. Returns nullopt if `delta` does not follow `state`: the
// hashes reject a damaged delta, and one of another branch.
std::optional<pb::StoredEpoch> recover_epoch(EpochState& state, const pb::EpochDelta& delta) {
  const RecordSet previous_records = state.records;
  const auto is_published = [](const pb::Write& write) { return contains_key(kPublishedSections, write.key()); };
  if (!std::ranges::all_of(delta.writes(), is_published) || !apply_delta(state, delta)) return std::nullopt;
  pb::StoredEpoch row;
  row.set_delta(delta.SerializeAsString());
  for (const Digest& digest : state.digests) row.add_digests(digest.data(), digest.size());
  store::add_previous_records(row, delta.writes(), previous_records, state.records, {});
  return row;
}

}  // namespace

PublishedEpochFile::PublishedEpochFile(net::EventLoop& loop, const NodeConfig& config, Node& node, RoleService& roles)
    : path_(config.file.parent_path() / "published.bin"), node_(node), writer_thread_(loop), sync_thread_(loop) {
  const std::string contents = read_contents(path_);
  std::string_view rest = contents;
  EpochState state = node.get_published_state();
  store::RecoveredEpochs rows;
  while (rest.size() >= store::kNumberBytes && store::decode_number(rest) <= rest.size() - store::kNumberBytes) {
    const std::string_view record = rest.substr(0, store::kNumberBytes + store::decode_number(rest));
    pb::EpochDelta delta;
    if (!parse_message(record.substr(store::kNumberBytes), delta) || delta.epoch() == 0) break;
    rest.remove_prefix(record.size());
    if (delta.epoch() <= state.epoch) continue;
    if (auto row = recover_epoch(state, delta)) rows.emplace(delta.epoch(), std::move(*row));
    add_record({delta.epoch(), std::string(record)});
  }
  if (rest.empty()) file_bytes_ = contents.size();
  if (rows.empty()) return;
  spdlog::info("published_epoch_recovered epoch={}", state.epoch);
  node.set_recovered_state(std::move(state));
  roles.set_recovered_epochs(std::move(rows));
}

void PublishedEpochFile::add_record(Record record) {
  record_bytes_ += record.bytes.size();
  records_.push_back(std::move(record));
}

void PublishedEpochFile::record_delta(const pb::EpochDelta& delta) {
  if (!node_.is_sync_overdue()) return;
  const std::string bytes = delta.SerializeAsString();
  add_record({delta.epoch(), store::encode_number(bytes.size()) + bytes, net::Clock::now()});
  ++unwritten_count_;
  write_records();
}

void PublishedEpochFile::record_snapshot() {
  pb::EpochDelta delta;
  delta.set_epoch(node_.get_published_state(Stage::kChosen).epoch);
  record_delta(delta);
}

void PublishedEpochFile::drop_synced_deltas() {
  const auto is_obsolete = [this](EpochNumber epoch) {
    if (epoch <= node_.get_published_state(Stage::kSynced).epoch) return true;
    if (!node_.has_quorum() || epoch <= node_.get_published_state(Stage::kChosen).epoch) return false;
    // A later epoch than that of a quorum belongs to another branch, or the file is damaged.
    needs_replacement_ = true;
    return true;
  };
  for (; !records_.empty() && is_obsolete(records_.front().epoch); records_.pop_front())
    record_bytes_ -= records_.front().bytes.size();
  unwritten_count_ = std::min(unwritten_count_, records_.size());
  write_records();
  sync_file();
}

void PublishedEpochFile::write_records() {
  if ((unwritten_count_ == 0 && !needs_replacement_) || std::exchange(is_writing_, true)) return;
  const bool replaces_file =
      std::exchange(needs_replacement_, false) || !file_bytes_ || *file_bytes_ > 2 * record_bytes_ + kMaxObsoleteBytes;
  std::string bytes;
  for (size_t index = replaces_file ? 0 : records_.size() - unwritten_count_; index < records_.size(); ++index)
    bytes += records_[index].bytes;
  unwritten_count_ = 0;
  file_bytes_ = (replaces_file ? 0 : file_bytes_.value_or(0)) + bytes.size();
  writer_thread_.run_task(std::bind_front(write_contents, path_, std::move(bytes), replaces_file),
                          [this](const std::string& error) {
                            is_writing_ = false;
                            needs_sync_ = true;
                            check_result(error);
                            sync_file();
                            write_records();
                          });
}

void PublishedEpochFile::sync_file() {
  if (!needs_sync_ || is_syncing_ || records_.empty()) return;
  const net::Clock::time_point start_time = net::Clock::now();
  if (start_time < records_.front().publication_time + sync_deferral_) return;
  is_syncing_ = true;
  needs_sync_ = false;
  sync_thread_.run_task(std::bind_front(sync_contents, path_, !std::exchange(has_synced_directory_, true)),
                        [this, start_time](const std::string& error) {
                          is_syncing_ = false;
                          sync_deferral_ = std::min(2 * (net::Clock::now() - start_time), kMaxSyncDeferral);
                          check_result(error);
                          sync_file();
                        });
}

void PublishedEpochFile::check_result(const std::string& error) {
  if (error.empty()) return;
  file_bytes_.reset();
  if (!std::exchange(has_logged_failure_, true)) spdlog::error("published_epoch_not_recorded error={}", error);
}

EpochNumber PublishedEpochFile::get_lost_epoch() const {
  if (records_.empty()) return 0;
  const EpochNumber epoch = records_.back().epoch;
  return epoch > node_.get_published_state(Stage::kChosen).epoch ? epoch : EpochNumber{};
}

}  // namespace clustermap::replica
