#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "records/segment.h"

// A copy-on-write B+ tree in a Segment. It holds offsets and no pointers, so each process can map it at any address.
// Nodes are removed when empty and never merged; copying the tree to a new segment packs them again.
namespace clustermap::record_tree {

// Followed by the key, padding to Segment::kAlignment, and the value.
struct Record {
  uint32_t key_size;
  uint32_t value_size;

  static size_t get_value_offset(size_t key_size) {
    return sizeof(Record) + (key_size + Segment::kAlignment - 1) / Segment::kAlignment * Segment::kAlignment;
  }
  size_t get_size() const { return get_value_offset(key_size) + value_size; }
  std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  std::string_view get_value() const {
    return {reinterpret_cast<const char*>(this) + get_value_offset(key_size), value_size};
  }
};

struct RecordView {
  std::string_view key;
  std::string_view value;
};

// A change copies one node per level, so a larger node would append more bytes per epoch.
inline constexpr uint32_t kMaxEntryCount = 16;

// A search compares `prefix` and `heads`, and reads a record only to break a tie.
struct Node {
  uint8_t entry_count;
  bool is_leaf;
  uint8_t prefix_size;
  std::array<char, 37> prefix;                 // Common to the keys.
  std::array<uint32_t, kMaxEntryCount> heads;  // The 4 bytes of each key after the prefix, as a big-endian number.
  // In an inner node, the key of records[N] for N > 0 is a lower bound of the keys below children[N].
  std::array<SegmentOffset, kMaxEntryCount> records;
  std::array<SegmentOffset, kMaxEntryCount> children;  // Not stored in a leaf.
};

// An upper bound of the bytes of nodes that one change appends.
inline constexpr size_t kMaxChangeBytes = 64 * sizeof(Node);

// Returns nullptr if `key` is absent.
const Record* find_record(const Segment& segment, SegmentOffset root, std::string_view key);

struct Search {
  const Segment* segment;
  SegmentOffset node;  // Initially the root; 0 at the end.
  std::string_view key;
};
// Advances all `searches` a level at a time, so that their cache misses overlap.
void prefetch_paths(std::span<Search> searches);

// The bytes that Editor::copy_tree() appends.
size_t count_copied_bytes(const Segment& segment, SegmentOffset root, SegmentOffset first_copied);

// Iterates in key order over a tree that does not change meanwhile.
class Cursor {
 public:
  // Starts at the least key that is not less than `first_key`.
  Cursor(const Segment& segment, SegmentOffset root, std::string_view first_key);

  bool is_at_end() const { return depth_ == 0; }
  SegmentOffset get_offset() const { return path_[depth_ - 1].node->records[path_[depth_ - 1].index]; }
  const Record& get_record() const { return *segment_.get_object<Record>(get_offset()); }
  void advance();

 private:
  struct Step {
    const Node* node;
    uint32_t index;
  };

  void settle_on_record();

  const Segment& segment_;
  std::array<Step, 24> path_;
  size_t depth_ = 0;
};

// Changes a tree. The caller holds the segment's lock and has checked that the segment has room.
class Editor {
 public:
  // No other tree may contain a node at `first_exclusive` or later. Those nodes change in place.
  Editor(Segment& segment, SegmentOffset& root, SegmentOffset first_exclusive)
      : segment_(segment), root_(root), first_exclusive_(first_exclusive) {}

  // Returns the replaced record or nullptr.
  const Record* put_record(std::string_view key, std::string_view value);
  // `key` must be present. Returns its record.
  const Record* delete_record(std::string_view key);
  // Copies 1 to kMaxEntryCount ascending records, whose keys are greater than any that the tree has held.
  void append_leaf(std::span<const RecordView> records);
  // Replaces the tree, which is in `source`, by a copy of its nodes and records from the offset `first_copied` on. The
  // bytes before that offset must be equal in both segments.
  void copy_tree(const Segment& source, SegmentOffset first_copied) { copy_subtree(source, root_, first_copied); }

 private:
  struct Entry {
    SegmentOffset record;
    SegmentOffset child;
  };

  SegmentOffset append_record(std::string_view key, std::string_view value);
  SegmentOffset append_node(bool is_leaf);
  void copy_subtree(const Segment& source, SegmentOffset& link, SegmentOffset first_copied);
  Node& make_exclusive(SegmentOffset& link);
  // These return the entry of a new right sibling, if the node was split.
  std::optional<Entry> insert_entry(Node& node, uint32_t index, Entry entry, bool is_rightmost);
  std::optional<Entry> edit_subtree(SegmentOffset& link, std::string_view key, bool is_rightmost,
                                    const auto& edit_leaf);
  void edit_tree(std::string_view key, const auto& edit_leaf);
  // Sets `link` to 0 if the node becomes empty.
  const Record* remove_key(SegmentOffset& link, std::string_view key);

  Segment& segment_;
  SegmentOffset& root_;
  SegmentOffset first_exclusive_;
};

}  // namespace clustermap::record_tree
