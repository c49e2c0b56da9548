#pragma once

#include <mutex>
#include <optional>

#include "base/ids.h"
#include "client/cache/mark_copy.h"
#include "os/close_on_fork.h"
#include "os/files.h"
#include "protocol/generation.pb.h"
#include "records/epoch_proof.h"
#include "records/epoch_state.h"

namespace clustermap::client {

// An epoch with its hash and its proof, which let a subscriber without that map expose a rollback of the members.
struct ProvenEpoch {
  // Returns the default value if `state` has no proof.
  static ProvenEpoch from_state(const EpochState& state);
  // Empty for the default value.
  pb::MapPosition to_position() const;

  EpochNumber epoch = 0;
  Digest hash{};
  std::array<char, kEpochProofBytes> proof{};
  uint32_t padding = 0;

  bool operator==(const ProvenEpoch&) const = default;
};

// What is known about the highest epoch that the processes of one cache have shown to the application.
struct Mark {
  enum class Kind : uint8_t {
    kExact,            // The application has seen no later epoch.
    kDeferredToAgent,  // Every later epoch that it has seen came from the agent `agent_id`.
    kLowerBound,       // It may have seen any later epoch.
  };

  EpochNumber epoch = 0;
  Kind kind = Kind::kLowerBound;
  // One of those processes held a map that a quorum had confirmed since its start. Until then, the mark may be below
  // that of an earlier cache which this one has replaced.
  bool was_confirmed = false;
  ProvenEpoch proven_epoch{};  // The highest one that is known, which is at most `epoch`.
  uint64_t agent_id = 0;  // For kDeferredToAgent: the first bytes of the agent's public key, or 0 if it is unknown.

  bool operator==(const Mark&) const = default;
};

// Returns a lower bound of the mark in `path`, without locking it; 0 if the file is absent or corrupt.
EpochNumber read_high_water_mark(const std::filesystem::path& path);

// Keeps a Mark for the next process. Epochs never wait for the disk, so the file of a running process proves nothing
// but a lower bound. The next process therefore accepts only two proofs:
//
// 1. The file is closed: the destructor wrote it after the last update. Each constructor durably undoes that.
// 2. The file names a copy in shared memory, and that copy exists. It gets every update before the application does.
class HighWaterMark {
 public:
  // Creates `path` and its directory, and locks it. If the disk is full, flush_update() does so later. Without
  // `copy_options` there is no copy. Throws ClientError `cache_locked` if `path` is locked, ClientError `io_error` if
  // the disk refuses every change to the previous process's file, or std::system_error.
  HighWaterMark(const std::filesystem::path& path, std::string_view boot_id,
                const std::optional<MarkCopyOptions>& copy_options);
  ~HighWaterMark();

  // Exactly 0 if the file is new.
  Mark get_mark() const { return mark_; }
  // Call it before the application sees the epoch. It does not access the disk.
  void set_mark(Mark mark);

  // Writes the last update to the file, unless it has that. It may run concurrently with the other functions.
  void flush_update();
  // The error of the last write to the file, or an empty string. Thread-safe.
  std::string get_error() const;

 private:
  void open_file();
  void load_mark(const std::string& contents);
  void take_over_file();
  // The file names the copy `copy_id`, or is closed if that is 0.
  void write_file(Mark mark, uint64_t copy_id) const;

  const std::filesystem::path path_;
  const Digest boot_id_hash_;
  std::optional<os::File> file_;                  // Empty while the disk is too full to create it.
  std::optional<os::CloseOnFork> close_on_fork_;  // A child would keep the lock after the parent's exit.
  std::optional<MarkCopy> copy_;
  uint64_t copy_id_;  // Random. It distinguishes `copy_` from one in the shared memory of another container.
  Mark mark_{.kind = Mark::Kind::kExact};

  mutable std::mutex mutex_;  // Guards the remaining members, and is not held during I/O.
  std::optional<Mark> unwritten_mark_;
  std::string error_;
};

}  // namespace clustermap::client
