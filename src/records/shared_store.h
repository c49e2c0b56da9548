#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "os/boot_clock.h"
#include "os/descriptors.h"
#include "records/epoch_state.h"

// Shares epochs with the other processes of a machine, without copying their records. README.md specifies
// the layout.
namespace clustermap {

struct StoreHeader;

// The sealed memory files that hold a run of epochs. A reader needs new descriptors for each generation.
class StoreGeneration {
 public:
  // Counts from 1 for each writer.
  uint64_t get_number() const { return number_; }
  // The argument of StoreReader::open_generation(): at most kMaxDescriptorCount, and valid while this object exists.
  std::vector<int> get_descriptors(SectionMask sections) const;

  static constexpr size_t kMaxDescriptorCount = 1 + kSectionCount * Segment::kMaxExtentCount;

 private:
  friend class StoreWriter;

  uint64_t number_ = 0;
  std::optional<UniqueDescriptor> header_file_;
  std::array<std::vector<Segment::Extent>, kSectionCount> extents_;
};

// Not thread-safe. Throws std::system_error if the machine lacks memory or descriptors.
class StoreWriter {
 public:
  // Makes `state` the newest epoch of all readers, and returns true if that started a new generation.
  // The first call for a snapshot moves its records to shared memory, for every copy and successor of `state`.
  // Otherwise it copies no record, and makes no system call within a generation.
  bool publish_epoch(const EpochState& state);
  // Allocates memory for the next epochs, so that they do not wait for the kernel. Call it when no reader is waiting.
  void populate_ahead();
  // Publish an epoch before its confirmation. Later generations inherit the time.
  void set_confirmation_time(os::BootClock::time_point time);
  // Tells readers that the writer cannot process its next epoch. Later generations inherit the flag. Async-signal-safe.
  // Does nothing before the first publish_epoch().
  void set_failing(bool is_failing) const;
  // Revokes every descriptor that has been passed on: from now on they show no later epoch or confirmation, and no
  // record that was written after the newest published epoch. Starts a generation that holds the same epoch, without
  // copying the records. Does nothing before the first publish_epoch().
  void revoke_generation();

  // The newest epoch that was published.
  const EpochState& get_state() const { return state_; }
  // Null before the first publish_epoch().
  const std::shared_ptr<const StoreGeneration>& get_generation() const { return generation_; }
  // Names the newest epoch within get_generation(), in a few hundred bytes, for StoreReader::open_epoch().
  std::string encode_roots() const;

 private:
  void start_generation();
  void write_epoch(StoreHeader& header) const;

  EpochState state_;
  SectionMask changed_sections_ = 0;  // Since populate_ahead().
  os::BootClock::time_point confirmation_time_ = os::BootClock::time_point::min();
  bool was_confirmed_ = false;
  std::shared_ptr<const StoreGeneration> generation_;
  std::shared_ptr<StoreHeader> header_;
  std::vector<std::weak_ptr<Segment>> published_segments_;
};

// Read-only mappings of one generation. Thread-safe: it takes no lock, writes no shared memory and never waits for the
// writer. An EpochState from it stays valid for as long as it is held, whatever becomes of the reader or the writer.
class StoreReader {
 public:
  struct Options {
    // A reader of an earlier generation, whose mappings are reused where they have not changed.
    const StoreReader* previous = nullptr;
    // Keeps duplicates of the descriptors, so that a StoreWriter of this process can publish the epochs in turn.
    bool keeps_descriptors = false;
  };

  // `descriptors` are those of StoreGeneration::get_descriptors(`sections`); the caller may close them afterwards.
  // Errors: `unsupported_version` for another layout, `malformed`, `io_error`.
  static Result<StoreReader> open_generation(std::span<const int> descriptors, SectionMask sections, Options options);

  // Increases with each publish_epoch(). This and the next three functions read one cache line.
  uint64_t get_sequence() const;
  EpochNumber get_epoch() const;
  // On the writer's clock; time_point::min() if there is none. Read it before the epoch that it is to describe.
  os::BootClock::time_point get_confirmation_time() const;
  // True once the writer has moved to another generation.
  bool is_retired() const;
  // See StoreWriter::set_failing(). It keeps its value after the writer's exit.
  bool is_writer_failing() const;
  // Whether the writer has ever had a confirmation time, even one that it has retracted. Read it before the epoch.
  bool was_confirmed() const;
  void prefetch_header() const { __builtin_prefetch(header_.get()); }

  // Replaces `state` with the newest epoch, reusing its allocations, and returns that epoch's sequence.
  uint64_t read_newest_epoch(EpochState& state) const;
  // `roots` is a result of StoreWriter::encode_roots() in this generation. Error: `malformed`.
  Result<EpochState> open_epoch(std::string_view roots) const;

 private:
  struct SizeSum {
    SizeSum() : value(UINT64_MAX) {}
    SizeSum(const SizeSum& other) noexcept : value(other.value.load()) {}
    SizeSum& operator=(const SizeSum& other) noexcept {
      value = other.value.load();
      return *this;
    }

    std::atomic<uint64_t> value;
  };

  StoreReader() = default;
  void extend_access() const;
  void decode_roots(const void* bytes, EpochState& state) const;

  std::shared_ptr<const StoreHeader> header_;
  std::shared_ptr<const RecordSet::Segments> segments_;
  SectionMask sections_ = 0;
  mutable SizeSum accessible_size_sum_;  // Of the sizes in the header that an extend_access() has covered.
};

}  // namespace clustermap
