#include "client/cache/map_cache.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "client/cache/cache_files.h"
#include "os/fork_blocker.h"
#include "protocol/framing.h"

namespace clustermap::client {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kPartialSnapshotPrefix = "snapshot.";
constexpr std::string_view kIndexingMarkName = "indexing";
constexpr std::string_view kPermittedSectionsName = "permitted-sections";
constexpr std::string_view kRevocationsName = "revocations";
// If the disk falls further behind, a snapshot replaces the pending deltas.
constexpr size_t kMaxBatchBytes = 16 << 20;
constexpr size_t kMinCompactionBytes = 1 << 20;
constexpr auto kRetryInterval = std::chrono::seconds(5);

// Encodes one chunk at a time, because all subscribers of a host do this at once when their agent fails.
size_t write_snapshot(const Path& path, const VerifiedEpoch& epoch, const std::set<Path>& obsolete_paths) {
  size_t byte_count = 0;
  os::replace_file(path, [&](const os::File& file) {
    const auto write_frames = [&](std::string_view frames) {
      file.write_all(frames);
      byte_count += frames.size();
    };
    if (epoch.snapshot_frames) return write_frames(*epoch.snapshot_frames);
    for (SnapshotEncoder encoder(epoch.state, epoch.state.sections); !encoder.is_done();) {
      std::string frame;
      append_frame(frame, encoder.encode_next_chunk());
      write_frames(frame);
    }
  });
  for (const Path& obsolete_path : obsolete_paths) std::filesystem::remove(obsolete_path);
  return byte_count;
}

// Returns an empty string if `path` is unreadable.
std::string read_optional_file(const Path& path) try { return os::read_file(path); } catch (const std::system_error&) {
  return "";
}

}  // namespace

void EpochBatch::add_epoch(VerifiedEpochPtr epoch) {
  if (!epoch->delta || delta_frames.size() >= kMaxBatchBytes) {
    snapshot = epoch;
    delta_frames.clear();
  } else {
    if (delta_frames.empty()) first_epoch = epoch->state.epoch;
    append_frame(delta_frames, *epoch->delta);
  }
  last_epoch = std::move(epoch);
}

MapCache::MapCache(const Path& directory, std::string_view boot_id, double compaction_ratio,
                   const std::optional<MarkCopyOptions>& copy_options)
    : directory_(std::filesystem::absolute(directory)),
      indexing_mark_path_(directory_ / kIndexingMarkName),
      compaction_ratio_(compaction_ratio),
      mark_(directory_ / kMarkName, boot_id, copy_options) {
  // A new mark beside a snapshot replaces one that was deleted.
  if (get_mark().epoch == 0 && std::filesystem::exists(directory_ / kSnapshotName)) mark_.set_mark({});
  for (const Path& path : list_files(directory_, kPartialSnapshotPrefix)) std::filesystem::remove(path);
}

MapCache::~MapCache() {
  if (pending_snapshot_.valid()) pending_snapshot_.wait();
  try {
    write_small_files();
    collect_snapshot();
    if (!error_.empty() && unwritten_epoch_) rewrite_files();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next start downloads the map.
  }
}

VerifiedEpochPtr MapCache::load_epoch(SectionMask sections, bool accepts_filtered_map) {
  auto [state, snapshot_bytes, delta_bytes] = read_cached_epoch(directory_, sections);
  if (state.interest && !accepts_filtered_map) return nullptr;
  snapshot_bytes_ = snapshot_bytes;
  delta_bytes_ = delta_bytes;
  // A process with more sections wrote these records, and no delta would update the additional ones.
  for (const Section section : {Section::kTopology, Section::kPools, Section::kAccess}) {
    if ((sections & to_mask(section)) == 0 && state.records.get_section_digest(section) != Digest{}) return nullptr;
  }
  return state.epoch == 0 ? nullptr : std::make_shared<VerifiedEpoch>(VerifiedEpoch{std::move(state)});
}

SectionMask MapCache::read_permitted_sections() const {
  unsigned sections = kPublishedSections;
  std::ifstream file = [] {
    const os::ForkBlocker fork_blocker;  // A stream's constructor locks the global locale.
    return std::ifstream();
  }();
  file.open(directory_ / kPermittedSectionsName);
  file >> sections;
  if (sections == kUnknownSections || sections > kPublishedSections) return kPublishedSections;
  // Releases up to 0.4 do not write the file, and a process may end before it has replaced the snapshot.
  return detect_snapshot_sections(directory_, sections);
}

void MapCache::store_permitted_sections(SectionMask sections) {
  store_file(kPermittedSectionsName, fmt::format("{}\n", sections));
}

// The file is a SHA-256 and the message. A damaged epoch could otherwise make every later list appear older.
pb::Revocations MapCache::read_revocations() const {
  const std::string contents = read_optional_file(directory_ / kRevocationsName);
  const std::string_view message = std::string_view(contents).substr(std::min(contents.size(), sizeof(Digest)));
  pb::Revocations revocations;
  if (!contents.starts_with(to_view(compute_sha256({message}))) || !parse_message(message, revocations)) return {};
  return revocations;
}

void MapCache::store_revocations(const pb::Revocations& revocations) {
  const std::string message = revocations.SerializeAsString();
  store_file(kRevocationsName, std::string(to_view(compute_sha256({message}))) + message);
}

void MapCache::store_file(std::string_view name, std::string contents) {
  unwritten_files_[directory_ / name] = std::move(contents);
  write_small_files();
}

void MapCache::write_small_files() {
  small_file_error_.clear();
  std::erase_if(unwritten_files_, [this](const auto& entry) {
    try {
      if (read_optional_file(entry.first) != entry.second) os::write_file(entry.first, entry.second);
      return true;
    } catch (const std::system_error& error) {
      small_file_error_ = error.what();
      return false;
    }
  });
  small_file_retry_time_ = std::chrono::steady_clock::now() + kRetryInterval;
}

// A directory needs no data block and no descriptor. If the disk refuses it, the map is indexed all the same.
bool MapCache::try_mark_indexing() const { return mkdir(indexing_mark_path_.c_str(), 0700) == 0 || errno != EEXIST; }

std::string MapCache::describe_indexing_mark() const {
  return fmt::format("the cached map is not used, because a process ended while indexing it; remove {} to try again",
                     indexing_mark_path_.string());
}

void MapCache::clear_indexing_mark() const {
  rmdir((indexing_mark_path_ / "failed-trial").c_str());  // Of release 0.5.
  rmdir(indexing_mark_path_.c_str());
}

void MapCache::store_epoch(const VerifiedEpoch& epoch) {
  std::string frame;
  if (epoch.delta) append_frame(frame, *epoch.delta);
  store_epochs(epoch.state.epoch, frame, epoch);
}

void MapCache::store_epochs(EpochNumber first_epoch, std::string_view delta_frames, const VerifiedEpoch& last_epoch) {
  collect_snapshot();
  if (error_.empty() || std::chrono::steady_clock::now() >= retry_time_)
    write_epochs(first_epoch, delta_frames, last_epoch);
  const bool may_be_lost = !error_.empty() || pending_snapshot_.valid();
  unwritten_epoch_ = may_be_lost ? std::make_shared<const VerifiedEpoch>(last_epoch.state) : nullptr;
}

void MapCache::store_batch(const EpochBatch& batch) {
  poll_snapshot();
  if (batch.snapshot) store_epochs(batch.snapshot->state.epoch, "", *batch.snapshot);
  if (batch.last_epoch && !batch.delta_frames.empty())
    store_epochs(batch.first_epoch, batch.delta_frames, *batch.last_epoch);
}

void MapCache::rewrite_files() { write_epochs(unwritten_epoch_->state.epoch, "", *unwritten_epoch_); }

void MapCache::write_epochs(EpochNumber first_epoch, std::string_view delta_frames, const VerifiedEpoch& last_epoch) {
  try {
    // A change of the interest repeats an epoch, whose name a segment of the previous process may have.
    const bool repeats_segment = !segment_ && last_epoch.state.interest && exists(get_segment_path(first_epoch));
    if (error_.empty() && !delta_frames.empty() && !repeats_segment) {
      append_deltas(first_epoch, delta_frames);
      const auto max_delta_bytes = static_cast<size_t>(static_cast<double>(snapshot_bytes_) * compaction_ratio_);
      if (pending_snapshot_.valid() || delta_bytes_ < std::max(max_delta_bytes, kMinCompactionBytes)) return;
    }
    start_snapshot(last_epoch);
    error_.clear();
  } catch (const std::exception& error) {
    record_error(error);
  }
}

bool MapCache::try_raise_mark(EpochNumber epoch, bool is_stale, const ProvenEpoch& proven_epoch) {
  const Mark mark = get_mark();
  if (epoch < mark.epoch || (is_stale && mark.kind != Mark::Kind::kExact)) return false;
  mark_.set_mark(
      {epoch, Mark::Kind::kExact, mark.was_confirmed, proven_epoch.epoch > 0 ? proven_epoch : mark.proven_epoch});
  return true;
}

bool MapCache::try_defer_mark_to_agent(uint64_t agent_id, EpochNumber epoch, bool is_stale, bool was_confirmed,
                                       const ProvenEpoch& proven_epoch) {
  const Mark mark = get_mark();
  const bool is_covered = mark.kind == Mark::Kind::kExact ||
                          (mark.kind == Mark::Kind::kDeferredToAgent && mark.agent_id == agent_id && was_confirmed);
  if (epoch < mark.epoch || (is_stale && !is_covered)) return false;
  mark_.set_mark({epoch, Mark::Kind::kDeferredToAgent, mark.was_confirmed,
                  proven_epoch.epoch > 0 ? proven_epoch : mark.proven_epoch, agent_id});
  return true;
}

void MapCache::confirm_mark() {
  if (const Mark mark = get_mark(); !mark.was_confirmed)
    mark_.set_mark({mark.epoch, mark.kind, true, mark.proven_epoch, mark.agent_id});
}

std::string MapCache::get_error() const {
  if (!error_.empty()) return error_;
  return small_file_error_.empty() ? mark_.get_error() : small_file_error_;
}

void MapCache::poll_snapshot() {
  mark_.flush_update();
  if (std::chrono::steady_clock::now() >= small_file_retry_time_) write_small_files();
  collect_snapshot();
  if (!error_.empty() && unwritten_epoch_ && std::chrono::steady_clock::now() >= retry_time_) rewrite_files();
}

void MapCache::collect_snapshot() {
  if (!pending_snapshot_.valid() || pending_snapshot_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    return;
  }
  try {
    snapshot_bytes_ = pending_snapshot_.get();
    if (error_.empty()) unwritten_epoch_ = nullptr;
  } catch (const std::exception& error) {
    record_error(error);
  }
}

Path MapCache::get_segment_path(EpochNumber first_epoch) const {
  return directory_ / fmt::format("{}{:020}", kSegmentPrefix, first_epoch);
}

void MapCache::append_deltas(EpochNumber first_epoch, std::string_view frames) {
  if (!segment_) {
    const Path path = get_segment_path(first_epoch);
    // The snapshot's thread deletes an obsolete segment of the same name.
    if (pending_snapshot_.valid() && std::filesystem::exists(path)) pending_snapshot_.wait();
    segment_.emplace(path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  }
  segment_->write_all(frames);
  delta_bytes_ += frames.size();
}

void MapCache::start_snapshot(const VerifiedEpoch& epoch) {
  if (pending_snapshot_.valid()) pending_snapshot_.wait();
  segment_.reset();
  delta_bytes_ = 0;
  pending_snapshot_ = std::async(std::launch::async, write_snapshot, directory_ / kSnapshotName, epoch,
                                 list_files(directory_, kSegmentPrefix));
}

void MapCache::record_error(const std::exception& error) {
  error_ = error.what();
  retry_time_ = std::chrono::steady_clock::now() + kRetryInterval;
}

}  // namespace clustermap::client
