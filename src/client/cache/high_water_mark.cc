#include "client/cache/high_water_mark.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstddef>
#include <cstring>
#include <random>
#include <system_error>

#include "clustermap/error.h"
#include "os/file_size_limit.h"

namespace clustermap::client {
namespace {

// The values of Record::state. Any other is the hash of a boot id, and stands for an exact mark of a running process.
constexpr Digest kClosedExactState{};
constexpr Digest kLowerBoundState{'l'};
constexpr size_t kAgentIdOffset = 8;

// Releases up to 0.6 write that of `agent_id` 0, and read any other as a lower bound.
Digest make_deferred_state(uint64_t agent_id) {
  Digest state{'a'};
  std::memcpy(&state[kAgentIdOffset], &agent_id, sizeof(agent_id));
  return state;
}

struct Record {
  EpochNumber epoch = 0;
  Digest state{};
  Digest checksum{};
};

// The files of releases up to 0.4 end after `record`.
struct FileContents {
  Record record;
  uint64_t copy_id = 0;  // 0 in a closed file.
  Digest writer_boot_id_hash{};
  uint64_t was_confirmed = 0;  // The files of release 0.5 end before it.
  ProvenEpoch proven_epoch{};  // Those of release 0.6 end before it.
};

struct CopyContents {
  Record record;
  uint64_t copy_id = 0;
  ProvenEpoch proven_epoch{};  // A copy of release 0.6 has the text of a path here, which exceeds every epoch.
};

Digest compute_checksum(const Record& record) {
  return compute_sha256({std::string_view(reinterpret_cast<const char*>(&record), offsetof(Record, checksum))});
}

FileContents decode_contents(const std::string& bytes) {
  FileContents contents;
  bytes.copy(reinterpret_cast<char*>(&contents), sizeof(contents));
  return contents;
}

bool is_valid(const Record& record) { return record.checksum == compute_checksum(record); }

// `exact_state` is the state that stands for an exact mark.
Record encode_mark(Mark mark, const Digest& exact_state) {
  Record record{.epoch = mark.epoch, .state = exact_state};
  if (mark.kind == Mark::Kind::kDeferredToAgent) record.state = make_deferred_state(mark.agent_id);
  if (mark.kind == Mark::Kind::kLowerBound) record.state = kLowerBoundState;
  record.checksum = compute_checksum(record);
  return record;
}

Mark decode_mark(const Record& record, const Digest& exact_state) {
  if (record.state == exact_state) return {record.epoch, Mark::Kind::kExact};
  Mark mark{record.epoch, Mark::Kind::kDeferredToAgent};
  std::memcpy(&mark.agent_id, &record.state[kAgentIdOffset], sizeof(mark.agent_id));
  return record.state == make_deferred_state(mark.agent_id) ? mark : Mark{record.epoch, Mark::Kind::kLowerBound};
}

uint64_t generate_copy_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

bool is_disk_full(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace

ProvenEpoch ProvenEpoch::from_state(const EpochState& state) {
  if (state.proof.empty()) return {};
  ProvenEpoch proven{.epoch = state.epoch};
  state.hash.copy(proven.hash.data(), proven.hash.size());
  state.proof.copy(proven.proof.data(), proven.proof.size());
  return proven;
}

pb::MapPosition ProvenEpoch::to_position() const {
  pb::MapPosition position;
  if (epoch == 0) return position;
  position.set_epoch(epoch);
  position.set_hash(hash.data(), hash.size());
  position.set_proof(proof.data(), proof.size());
  return position;
}

EpochNumber read_high_water_mark(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return 0;
  const Record record = decode_contents(os::read_file(path)).record;
  return is_valid(record) ? record.epoch : EpochNumber{};
}

HighWaterMark::HighWaterMark(const std::filesystem::path& path, std::string_view boot_id,
                             const std::optional<MarkCopyOptions>& copy_options)
    : path_(path), boot_id_hash_(compute_sha256({boot_id})), copy_id_(generate_copy_id()) {
  const bool is_new = !std::filesystem::exists(path);
  try {
    open_file();
  } catch (const std::system_error& error) {
    if (!is_new || !is_disk_full(error)) throw;
  }
  if (copy_options) copy_.emplace(path, *copy_options);
  const uint64_t new_copy_id = copy_id_;
  if (!is_new) load_mark(os::read_file(path));
  if (copy_ && copy_id_ == new_copy_id) copy_->select_new_file(copy_id_);
  set_mark(mark_);
  if (is_new) {
    flush_update();
  } else {
    take_over_file();
  }
}

HighWaterMark::~HighWaterMark() {
  try {
    if (file_) {
      write_file(mark_, 0);
      file_->sync_to_disk();
    }
    if (copy_) copy_->remove_file();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next start treats this as a crash.
  }
}

void HighWaterMark::open_file() try {
  const bool is_new = !std::filesystem::exists(path_);
  std::filesystem::create_directories(path_.parent_path());
  file_.emplace(path_, O_WRONLY | O_CREAT, 0600);
  close_on_fork_.emplace(file_->get_descriptor());
  const int lock_result = flock(file_->get_descriptor(), LOCK_EX | LOCK_NB);
  if (lock_result != 0 && errno == EWOULDBLOCK) {
    throw ClientError("cache_locked", "another client uses cache_directory " + path_.parent_path().string());
  }
  file_->check_result(lock_result, "cannot lock ");
  if (is_new) os::sync_parent_directory(path_);
} catch (...) {
  close_on_fork_.reset();
  file_.reset();
  throw;
}

void HighWaterMark::load_mark(const std::string& contents) {
  mark_ = {};
  const FileContents file = decode_contents(contents);
  if (!is_valid(file.record)) return;
  if (copy_) copy_->open_existing_file(file.copy_id);
  CopyContents copy;
  const std::span<std::byte> copy_bytes = as_writable_bytes(std::span(&copy, 1));
  // The path in a copy of release 0.6 may be shorter than `proven_epoch`.
  const bool has_copy = copy_ &&
                        (copy_->try_read_contents(copy_bytes) ||
                         copy_->try_read_contents(copy_bytes.first(offsetof(CopyContents, proven_epoch)))) &&
                        is_valid(copy.record);
  if (has_copy && copy.copy_id == file.copy_id) {
    copy_id_ = copy.copy_id;
    mark_ = decode_mark(copy.record, boot_id_hash_);
  } else {
    mark_ = decode_mark(file.record, kClosedExactState);
    // A deferral outlasts a reboot, because the agent that it names must then have started after the writer's end.
    const bool is_unproven = file.copy_id != 0 && file.writer_boot_id_hash == boot_id_hash_;
    if (is_unproven) mark_.kind = Mark::Kind::kLowerBound;
    // A process of release 0.5 delivered epochs even if it could not change a closed file.
    if (has_copy && copy.record.epoch > mark_.epoch) mark_ = {copy.record.epoch, Mark::Kind::kLowerBound};
  }
  mark_.was_confirmed = file.was_confirmed == 1;
  for (const ProvenEpoch& proven : {file.proven_epoch, has_copy ? copy.proven_epoch : ProvenEpoch()}) {
    if (proven.epoch <= mark_.epoch && proven.epoch > mark_.proven_epoch.epoch) mark_.proven_epoch = proven;
  }
}

// The previous process's record must not prove anything once the application sees a later epoch.
void HighWaterMark::take_over_file() {
  // Release 0.5 trusts an open file on the evidence of this one.
  unlink((path_.string() + ".flag").c_str());
  // This process may run on another host than that agent, whose start then proves nothing about its end.
  Mark file_mark = mark_;
  file_mark.agent_id = 0;
  unwritten_mark_ = file_mark;
  flush_update();
  const int descriptor = file_->get_descriptor();
  if (error_.empty() && fdatasync(descriptor) == 0) return;
  unwritten_mark_ = file_mark;
  if (ftruncate(descriptor, 0) == 0 && fdatasync(descriptor) == 0) return;
  throw ClientError("io_error", "cannot write or truncate " + path_.string() + ": " + std::strerror(errno));
}

void HighWaterMark::set_mark(Mark mark) {
  mark_ = mark;
  const CopyContents copy{encode_mark(mark, boot_id_hash_), copy_id_, mark.proven_epoch};
  if (copy_) copy_->replace_contents(as_bytes(std::span(&copy, 1)));
  const std::lock_guard lock(mutex_);
  unwritten_mark_ = mark;
}

void HighWaterMark::flush_update() {
  std::unique_lock lock(mutex_);
  const std::optional<Mark> mark = unwritten_mark_;
  if (!mark) return;
  lock.unlock();
  std::string error;
  try {
    if (!file_) open_file();
    write_file(*mark, copy_id_);
  } catch (const std::runtime_error& exception) {
    error = exception.what();
  }
  lock.lock();
  if (error.empty() && unwritten_mark_ == mark) unwritten_mark_.reset();
  error_ = std::move(error);
}

std::string HighWaterMark::get_error() const {
  const std::lock_guard lock(mutex_);
  return error_;
}

void HighWaterMark::write_file(Mark mark, uint64_t copy_id) const {
  const FileContents contents{encode_mark(mark, copy_id == 0 ? kClosedExactState : boot_id_hash_), copy_id,
                              boot_id_hash_, mark.was_confirmed ? 1U : 0U, mark.proven_epoch};
  file_->check_result(os::write_within_limit(file_->get_descriptor(), &contents, sizeof(contents), 0), "cannot write ");
}

}  // namespace clustermap::client
