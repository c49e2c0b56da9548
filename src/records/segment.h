#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "os/descriptors.h"

namespace clustermap {

// A position in a Segment, in units of Segment::kAlignment bytes. 0 means "none".
using SegmentOffset = uint32_t;

// An append-only range of memory at a fixed address. It starts in private memory, and can move in place to sealed
// memory files that other processes map. Errors are std::system_error.
//
// Only the bytes in use are accessible. The rest of the capacity is PROT_NONE, which RLIMIT_DATA does not count and
// mlockall() does not populate. A core dump omits the whole segment, because it would allocate the holes of the files.
class Segment {
 public:
  // A memory file as large as the segment. It holds the bytes from `start` to the start of the next extent.
  struct Extent {
    uint64_t start = 0;
    std::shared_ptr<const UniqueDescriptor> file;
  };

  static constexpr size_t kAlignment = 8;
  static constexpr size_t kMaxCapacity = kAlignment << 32;
  static constexpr size_t kMaxExtentCount = 8;

  // Reserves address space only.
  explicit Segment(size_t capacity);
  // Maps another process's segment read-only. Nothing is accessible before extend_access().
  Segment(size_t capacity, uint64_t id, std::span<const uint64_t> starts, std::span<const int> descriptors,
          bool keeps_descriptors);
  // An overlay: shares the first `base`.get_foreign_size() bytes with `base`, and appends to private memory.
  Segment(const Segment& base, size_t private_capacity);
  ~Segment();

  // Makes threads allocate the pages of every fast-growing segment, up to 1.5 MiB ahead. It is for a process that one
  // appending thread limits, and that does not fork. Call it before the first segment exists.
  static void enable_background_population();
  // Makes small private segments take over the memory of destroyed ones, without a system call or a page fault. It is
  // for a process that creates thousands per second, and that does not fork.
  static void enable_memory_reuse();

  char* get_base() const { return memory_.get(); }
  template <typename T>
  T* get_object(SegmentOffset offset) const {
    return reinterpret_cast<T*>(get_base() + size_t{offset} * kAlignment);
  }
  bool contains(const void* object) const {
    return std::less_equal<const void*>()(get_base(), object) &&
           std::less<const void*>()(object, get_base() + capacity_);
  }
  size_t get_capacity() const { return capacity_; }
  bool is_writable() const { return is_writable_; }
  // Random, and different for each list of extents.
  uint64_t get_id() const { return id_; }
  // Empty in private memory.
  const std::vector<Extent>& get_extents() const { return extents_; }

  // The size of the prefix that another process has written. It is 0 except in a reader's segment and in an overlay.
  size_t get_foreign_size() const { return is_writable_ ? overlay_start_ : get_accessible_size(); }
  // The used size, rounded up. It never decreases.
  size_t get_accessible_size() const { return accessible_size_.load(std::memory_order_acquire); }
  // Makes the first `byte_count` bytes accessible. Thread-safe in a reader's segment.
  void extend_access(size_t byte_count);

  // The remaining functions need this lock, because the copies of a RecordSet in different threads share a segment.
  std::unique_lock<std::mutex> acquire_lock() { return std::unique_lock(mutex_); }

  size_t get_size() const { return size_; }
  SegmentOffset get_end() const { return static_cast<SegmentOffset>(size_ / kAlignment); }
  bool has_room(size_t byte_count) const { return is_writable_ && size_ + byte_count + kAlignment < capacity_; }
  // Starts to load the memory that a typical change appends to, while that change searches the tree.
  void prefetch_end() const {
    for (size_t position = 0; position < 1024; position += 64) __builtin_prefetch(get_base() + size_ + position, 1);
  }
  // Requires has_room(`byte_count`). The bytes are zero.
  SegmentOffset allocate_bytes(size_t byte_count);
  // Allocates the pages that the next few changes append to.
  void populate_ahead();

  // An upper bound of the size of the newest index, which is not garbage.
  size_t get_index_size() const { return index_size_; }
  void set_index_size(size_t byte_count) { index_size_ = byte_count; }

  // Declares that readers may use the bytes before `end`.
  void mark_published(SegmentOffset end);
  // Declares the same of the bytes from `begin` to the current end, which may follow unpublished bytes.
  void mark_published_tail(SegmentOffset begin);
  // Continues in a new memory file, and erases the unpublished bytes from the previous one. Copies those bytes, or all
  // bytes for the first extent. If there are kMaxExtentCount, it first merges the two smallest adjacent ones.
  void start_extent();
  // The bytes that start_extent() would copy to merge two extents.
  size_t get_merge_size() const;

 private:
  struct Unmapper {
    size_t byte_count;
    void operator()(char* address) const;
  };
  using Mapping = std::unique_ptr<char, Unmapper>;

  bool try_reuse_memory();
  void retain_memory();
  void reserve_address_space();
  size_t round_up_to_step(size_t size, size_t step) const;
  void populate_bytes(size_t byte_count);
  void populate_if_growing_fast();
  void map_inaccessible_range(size_t start, int descriptor);
  std::shared_ptr<const UniqueDescriptor> move_range_to_file(size_t start, size_t end);
  size_t find_smallest_extent_pair() const;
  void erase_unpublished_bytes(char* tail, size_t tail_start) const;

  Mapping memory_;
  size_t capacity_;
  bool is_writable_;
  uint64_t id_;
  std::atomic<size_t> accessible_size_ = 0;
  std::vector<Extent> extents_;
  size_t overlay_start_ = 0;
  std::vector<size_t> foreign_starts_;  // Of the mappings of another process's extents.

  // On a cache line that lookups do not read.
  alignas(64) std::mutex mutex_;
  size_t size_ = kAlignment;
  size_t populated_size_ = 0;
  size_t rate_check_size_ = 0;
  std::chrono::steady_clock::time_point rate_check_time_;
  std::jthread population_thread_;
  size_t index_size_ = 0;
  SegmentOffset published_end_ = 0;
  std::vector<std::pair<SegmentOffset, SegmentOffset>> published_ranges_;  // After published_end_, ascending.
};

}  // namespace clustermap
