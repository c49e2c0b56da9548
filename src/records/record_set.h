#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "base/record_reader.h"
#include "base/section.h"
#include "records/record_tree.h"
#include "records/segment.h"
#include "records/sha256.h"

namespace clustermap {

// Adds `term`, multiplied by `sign` (1 or -1), to `sum`, modulo 2^256.
void accumulate_digest(Digest& sum, const Digest& term, int64_t sign);
// A record's term in the digest of its section.
Digest compute_record_digest(std::string_view key, std::string_view value);

// A sorted set of key-value records with one incrementally maintained digest per section.
// A copy takes constant time and is unaffected by later changes; a change takes logarithmic time.
// Different threads may use different copies. A change throws std::system_error if the process lacks memory; that copy
// must then be discarded, and the others are unaffected.
//
// Each section is a tree in an append-only Segment, which is private memory until a StoreWriter publishes it. When a
// segment has too much garbage, each change also copies a few records to a new one, which then replaces it. A section
// that came from a StoreReader stays shared, with its changes in an overlay, until half of it has changed.
class RecordSet final : public RecordReader {
 public:
  // Part of the shared store's layout.
  struct SectionRoot {
    SegmentOffset tree = 0;
    SegmentOffset index = 0;
    uint64_t record_count = 0;
    uint64_t byte_count = 0;
    Digest digest{};
  };
  struct Segments {
    std::array<std::shared_ptr<Segment>, kSectionCount> current;  // Null if the section has never had contents.
    std::array<std::shared_ptr<Segment>, kSectionCount> next;     // Null except during a compaction.
  };
  // kShared saves a copy of the records, and costs a descriptor per section, if a StoreWriter will publish them.
  enum class Memory : uint8_t { kPrivate, kShared };
  // Appends to the segment and returns the index's first object. It may refer to an earlier index in that segment.
  using IndexWriter = std::function<const void*(Segment&)>;

  std::optional<std::string_view> find_record(std::string_view key) const override;
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override;
  // Returns the least key that is not less than `key`.
  std::optional<std::string_view> seek_key(std::string_view key) const;

  // Loads the nodes and records of up to kMaxPrefetchCount keys into the CPU's cache, with overlapping misses.
  void prefetch_records(std::span<const std::string_view> keys) const;
  static constexpr size_t kMaxPrefetchCount = 16;

  void put_record(std::string_view key, std::string_view value);
  // Does nothing if `key` is absent.
  void delete_record(std::string_view key);
  // Builds the tree a leaf at a time. The keys must ascend, also across calls, and no other change may precede a call.
  void append_records(std::span<const record_tree::RecordView> records, Memory memory);

  size_t get_record_count() const;
  // The sum of the sizes of all keys and values.
  size_t get_byte_count() const;
  size_t get_section_byte_count(Section section) const { return roots_[static_cast<size_t>(section)].byte_count; }
  // The size of the segments that this set keeps in memory and `other` does not use.
  size_t count_unshared_bytes(const RecordSet& other) const;
  // The sum, modulo 2^256, of SHA-256(key size as uint32 | key | value) over the section. Integers are little-endian.
  const Digest& get_section_digest(Section section) const { return roots_[static_cast<size_t>(section)].digest; }

  // An index is position-independent data that is derived from a section and shared with it. No digest covers it, and
  // a change to the section removes it. Returns nullptr if there is none.
  const void* find_index(Section section) const;
  // `writer` may append up to `max_byte_count` bytes.
  void write_index(Section section, size_t max_byte_count, const IndexWriter& writer);
  // Makes `index`, which is that of another version of the section, its index. Returns false unless both versions are
  // in one segment.
  bool try_restore_index(Section section, const void* index);
  // Takes `section`, with its index, from `other`.
  void copy_section(Section section, const RecordSet& other);

 private:
  friend class StoreReader;
  friend class StoreWriter;
  class SectionEditor;

  // What only a change needs to know about a section.
  struct EditState {
    SegmentOffset end = 0;              // Of the bytes of the tree.
    SegmentOffset first_exclusive = 0;  // No copy has a node from here on. 0 if every node may be shared.
    // During a compaction, the tree in the next segment has the keys before that of `first_uncopied`.
    SegmentOffset next_tree = 0;
    SegmentOffset next_first_exclusive = 0;
    SegmentOffset first_uncopied = 0;
  };
  // Becomes true in both the source and the result of a copy.
  struct CopyFlag {
    CopyFlag() = default;
    CopyFlag(const CopyFlag& other) noexcept { *this = other; }
    CopyFlag& operator=(const CopyFlag& other) noexcept {
      // Several threads may copy one set, and then none writes to it.
      if (!other.is_set.load(std::memory_order_relaxed)) other.is_set.store(true, std::memory_order_relaxed);
      is_set.store(true, std::memory_order_relaxed);
      return *this;
    }

    mutable std::atomic<bool> is_set = false;
  };

  // Null if the section has never had contents, also in a set that has been moved from.
  Segment* get_segment(size_t section_index) const {
    return segments_ ? segments_->current[section_index].get() : nullptr;
  }
  void set_segments(size_t section_index, std::shared_ptr<Segment> current, std::shared_ptr<Segment> next);
  template <typename Visit>
  void visit_records(std::string_view first_key, const Visit& visit) const;

  std::shared_ptr<const Segments> segments_;
  std::array<SectionRoot, kSectionCount> roots_{};
  std::array<EditState, kSectionCount> edit_states_{};
  CopyFlag is_copied_;
};

}  // namespace clustermap
