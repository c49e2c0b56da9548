#include "records/record_tree.h"

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <utility>

namespace clustermap::record_tree {
namespace {

constexpr size_t kCacheLineBytes = 64;
constexpr size_t kMaxPrefetchedRecordBytes = 16 * kCacheLineBytes;

size_t get_node_size(bool is_leaf) { return is_leaf ? offsetof(Node, children) : sizeof(Node); }

// An inner node's first entry has no key.
uint32_t get_first_keyed_index(const Node& node) { return node.is_leaf ? 0 : 1; }

std::string_view get_prefix(const Node& node) { return {node.prefix.data(), node.prefix_size}; }

std::string_view get_key(const Segment& segment, SegmentOffset record) {
  return segment.get_object<Record>(record)->get_key();
}

// Loads all cache lines of the node at once.
const Node& load_node(const Segment& segment, SegmentOffset offset) {
  const char* bytes = segment.get_object<char>(offset);
  for (size_t position = kCacheLineBytes; position < sizeof(Node) + kCacheLineBytes; position += kCacheLineBytes) {
    __builtin_prefetch(bytes + std::min(position, sizeof(Node) - 1));
  }
  return *segment.get_object<Node>(offset);
}

uint32_t compute_head(std::string_view key, size_t prefix_size) {
  uint32_t head = 0;
  if (prefix_size + sizeof head <= key.size()) {
    std::memcpy(&head, key.data() + prefix_size, sizeof head);
    return __builtin_bswap32(head);
  }
  for (size_t position = prefix_size; position < prefix_size + sizeof head; ++position) {
    head = head << 8 | (position < key.size() ? static_cast<uint8_t>(key[position]) : 0);
  }
  return head;
}

void compute_heads(const Segment& segment, Node& node) {
  const uint32_t first_index = get_first_keyed_index(node);
  node.prefix_size = 0;
  if (node.entry_count <= first_index) return;
  const std::string_view first_key = get_key(segment, node.records[first_index]).substr(0, node.prefix.size());
  const auto prefix_end = std::ranges::mismatch(first_key, get_key(segment, node.records[node.entry_count - 1])).in1;
  node.prefix_size = std::copy(first_key.begin(), prefix_end, node.prefix.begin()) - node.prefix.begin();
  for (uint32_t index = first_index; index < node.entry_count; ++index) {
    node.heads[index] = compute_head(get_key(segment, node.records[index]), node.prefix_size);
  }
}

struct Position {
  uint32_t index;  // Of the first key that is not less than the search key.
  bool is_match;
};

// The entries whose heads equal that of the search key. Those before `low` are less, and those from `high` on greater.
struct Candidates {
  uint32_t low;
  uint32_t high;
};

Candidates find_candidates(const Node& node, std::string_view key) {
  const uint32_t first_index = get_first_keyed_index(node);
  if (const int order = key.substr(0, node.prefix_size).compare(get_prefix(node)); order != 0) {
    const uint32_t index = order < 0 ? first_index : node.entry_count;
    return {index, index};
  }
  const uint32_t head = compute_head(key, node.prefix_size);
  uint32_t low = first_index;
  uint32_t high = first_index;
  // A fixed number of iterations without a branch compiles to vector instructions.
  for (uint32_t index = 0; index < kMaxEntryCount; ++index) {
    const uint32_t has_key =
        static_cast<uint32_t>(index >= first_index) & static_cast<uint32_t>(index < node.entry_count);
    low += has_key & static_cast<uint32_t>(node.heads[index] < head);
    high += has_key & static_cast<uint32_t>(node.heads[index] <= head);
  }
  return {low, high};
}

void prefetch_candidates(const Segment& segment, const Node& node, Candidates candidates) {
  for (uint32_t index = candidates.low; index < candidates.high; ++index) {
    const char* bytes = segment.get_object<char>(node.records[index]);
    __builtin_prefetch(bytes);
    // The key may cross into the next line, and a change hashes the value in a leaf.
    __builtin_prefetch(bytes + kCacheLineBytes);
    if (node.is_leaf) __builtin_prefetch(bytes + 2 * kCacheLineBytes);
  }
}

Position search_node(const Segment& segment, const Node& node, std::string_view key) {
  const Candidates candidates = find_candidates(node, key);
  // The cache misses of a binary search would otherwise follow one another.
  prefetch_candidates(segment, node, candidates);
  auto [low, high] = candidates;
  while (low < high) {
    const uint32_t middle = (low + high) / 2;
    const int order = key.compare(get_key(segment, node.records[middle]));
    if (order == 0) return {middle, true};
    if (order < 0) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return {low, false};
}

uint32_t find_child_index(const Segment& segment, const Node& node, std::string_view key) {
  const Position position = search_node(segment, node, key);
  return position.is_match ? position.index : position.index - 1;
}

// The ranges may overlap.
void move_entries(const Node& source, uint32_t source_index, Node& target, uint32_t target_index, uint32_t count) {
  for (const auto field : {&Node::heads, &Node::records, &Node::children}) {
    if (source.is_leaf && field == &Node::children) return;
    std::memmove((target.*field).data() + target_index, (source.*field).data() + source_index,
                 count * sizeof(SegmentOffset));
  }
}

// An inner node needs only the key.
RecordView get_needed_part(const Segment& segment, const Node& node, uint32_t index) {
  const Record& record = *segment.get_object<Record>(node.records[index]);
  return {record.get_key(), node.is_leaf ? record.get_value() : ""};
}

}  // namespace

size_t count_copied_bytes(const Segment& segment, SegmentOffset root, SegmentOffset first_copied) {
  if (root < first_copied) return 0;
  const Node& node = load_node(segment, root);
  size_t byte_count = get_node_size(node.is_leaf);
  for (uint32_t index = 0; index < node.entry_count; ++index) {
    if (!node.is_leaf) byte_count += count_copied_bytes(segment, node.children[index], first_copied);
    if (node.records[index] < first_copied) continue;
    const auto [key, value] = get_needed_part(segment, node, index);
    byte_count += Record::get_value_offset(key.size()) + value.size() + Segment::kAlignment;
  }
  return byte_count;
}

const Record* find_record(const Segment& segment, SegmentOffset root, std::string_view key) {
  if (root == 0) return nullptr;
  const Node* node = &load_node(segment, root);
  while (!node->is_leaf) node = &load_node(segment, node->children[find_child_index(segment, *node, key)]);
  const Position position = search_node(segment, *node, key);
  if (!position.is_match) return nullptr;
  // The caller verifies the value by following its offsets, which would miss the cache a line at a time.
  const Record* record = segment.get_object<Record>(node->records[position.index]);
  const size_t prefetched_size = std::min(record->get_size(), kMaxPrefetchedRecordBytes);
  for (size_t offset = 3 * kCacheLineBytes; offset < prefetched_size + kCacheLineBytes; offset += kCacheLineBytes)
    __builtin_prefetch(reinterpret_cast<const char*>(record) + std::min(offset, prefetched_size - 1));
  return record;
}

void prefetch_paths(std::span<Search> searches) {
  for (const Search& search : searches) load_node(*search.segment, search.node);
  for (bool has_next_level = true; std::exchange(has_next_level, false);) {
    for (const auto& [segment, offset, key] : searches) {
      const Node& node = *segment->get_object<Node>(offset);
      if (offset != 0) prefetch_candidates(*segment, node, find_candidates(node, key));
    }
    for (auto& [segment, offset, key] : searches) {
      if (offset == 0) continue;
      const Node& node = *segment->get_object<Node>(offset);
      offset = node.is_leaf ? 0 : node.children[find_child_index(*segment, node, key)];
      if (offset != 0) load_node(*segment, offset);
      has_next_level |= offset != 0;
    }
  }
}

Cursor::Cursor(const Segment& segment, SegmentOffset root, std::string_view first_key) : segment_(segment) {
  for (SegmentOffset offset = root; offset != 0;) {
    const Node& node = load_node(segment, offset);
    const uint32_t index =
        node.is_leaf ? search_node(segment, node, first_key).index : find_child_index(segment, node, first_key);
    path_[depth_++] = {&node, index};
    offset = node.is_leaf ? 0 : node.children[index];
  }
  settle_on_record();
}

void Cursor::advance() {
  ++path_[depth_ - 1].index;
  settle_on_record();
}

void Cursor::settle_on_record() {
  while (depth_ > 0) {
    const auto [node, index] = path_[depth_ - 1];
    if (index == node->entry_count) {
      if (--depth_ > 0) ++path_[depth_ - 1].index;
    } else if (node->is_leaf) {
      return;
    } else {
      path_[depth_++] = {&load_node(segment_, node->children[index]), 0};
    }
  }
}

SegmentOffset Editor::append_record(std::string_view key, std::string_view value) {
  const size_t value_offset = Record::get_value_offset(key.size());
  const SegmentOffset offset = segment_.allocate_bytes(value_offset + value.size());
  *segment_.get_object<Record>(offset) = {static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())};
  std::ranges::copy(key, segment_.get_object<char>(offset) + sizeof(Record));
  std::ranges::copy(value, segment_.get_object<char>(offset) + value_offset);
  return offset;
}

SegmentOffset Editor::append_node(bool is_leaf) {
  const SegmentOffset offset = segment_.allocate_bytes(get_node_size(is_leaf));
  segment_.get_object<Node>(offset)->is_leaf = is_leaf;
  return offset;
}

void Editor::copy_subtree(const Segment& source, SegmentOffset& link, SegmentOffset first_copied) {
  if (link < first_copied) return;
  const Node& original = load_node(source, link);
  link = append_node(original.is_leaf);
  Node& node = *segment_.get_object<Node>(link);
  std::memcpy(&node, &original, get_node_size(original.is_leaf));
  for (uint32_t index = 0; index < node.entry_count; ++index) {
    if (!node.is_leaf) copy_subtree(source, node.children[index], first_copied);
    if (node.records[index] < first_copied) continue;
    const auto [key, value] = get_needed_part(source, node, index);
    node.records[index] = append_record(key, value);
  }
}

Node& Editor::make_exclusive(SegmentOffset& link) {
  const Node& node = load_node(segment_, link);
  if (link < first_exclusive_) {
    link = append_node(node.is_leaf);
    std::memcpy(segment_.get_object<Node>(link), &node, get_node_size(node.is_leaf));
  }
  return *segment_.get_object<Node>(link);
}

std::optional<Editor::Entry> Editor::insert_entry(Node& node, uint32_t index, Entry entry, bool is_rightmost) {
  if (node.entry_count == kMaxEntryCount) {
    // Keys that arrive in ascending order, as in a snapshot, leave full nodes.
    const uint32_t kept_count = is_rightmost && index == kMaxEntryCount ? kMaxEntryCount : kMaxEntryCount / 2;
    const SegmentOffset sibling_offset = append_node(node.is_leaf);
    Node& sibling = *segment_.get_object<Node>(sibling_offset);
    move_entries(node, kept_count, sibling, 0, kMaxEntryCount - kept_count);
    sibling.entry_count = kMaxEntryCount - kept_count;
    node.entry_count = kept_count;
    compute_heads(segment_, node);
    compute_heads(segment_, sibling);
    if (index < kept_count) {
      insert_entry(node, index, entry, false);
    } else {
      insert_entry(sibling, index - kept_count, entry, false);
    }
    return Entry{sibling.records[0], sibling_offset};
  }
  move_entries(node, index, node, index + 1, node.entry_count++ - index);
  node.records[index] = entry.record;
  if (!node.is_leaf) node.children[index] = entry.child;
  // At index 0 of an inner node, the previous first entry gains a key.
  const std::string_view key = get_key(segment_, entry.record);
  if (node.prefix_size > 0 && key.starts_with(get_prefix(node)) && index >= get_first_keyed_index(node)) {
    node.heads[index] = compute_head(key, node.prefix_size);
  } else {
    compute_heads(segment_, node);
  }
  return std::nullopt;
}

std::optional<Editor::Entry> Editor::edit_subtree(SegmentOffset& link, std::string_view key, bool is_rightmost,
                                                  const auto& edit_leaf) {
  if (load_node(segment_, link).is_leaf) return edit_leaf(link, is_rightmost);
  Node& node = make_exclusive(link);
  const uint32_t index = find_child_index(segment_, node, key);
  const auto sibling =
      edit_subtree(node.children[index], key, is_rightmost && index + 1 == node.entry_count, edit_leaf);
  return sibling ? insert_entry(node, index + 1, *sibling, is_rightmost) : std::nullopt;
}

void Editor::edit_tree(std::string_view key, const auto& edit_leaf) {
  const auto sibling = edit_subtree(root_, key, true, edit_leaf);
  if (!sibling) return;
  const SegmentOffset previous_root = std::exchange(root_, append_node(false));
  Node& node = *segment_.get_object<Node>(root_);
  node.entry_count = 1;
  node.children[0] = previous_root;
  insert_entry(node, 1, *sibling, true);
}

const Record* Editor::put_record(std::string_view key, std::string_view value) {
  if (root_ == 0) root_ = append_node(true);
  const Record* replaced = nullptr;
  edit_tree(key, [&](SegmentOffset& link, bool is_rightmost) -> std::optional<Entry> {
    Node& leaf = make_exclusive(link);
    const Position position = search_node(segment_, leaf, key);
    const SegmentOffset record = append_record(key, value);
    if (!position.is_match) return insert_entry(leaf, position.index, {record, 0}, is_rightmost);
    replaced = segment_.get_object<Record>(std::exchange(leaf.records[position.index], record));
    return std::nullopt;
  });
  return replaced;
}

void Editor::append_leaf(std::span<const RecordView> records) {
  const SegmentOffset offset = append_node(true);
  Node& leaf = *segment_.get_object<Node>(offset);
  for (const auto& [key, value] : records) leaf.records[leaf.entry_count++] = append_record(key, value);
  compute_heads(segment_, leaf);
  if (root_ == 0) {
    root_ = offset;
    return;
  }
  edit_tree(records.front().key, [&](SegmentOffset&, bool) { return std::optional(Entry{leaf.records[0], offset}); });
}

const Record* Editor::remove_key(SegmentOffset& link, std::string_view key) {
  Node& node = make_exclusive(link);
  const uint32_t index = node.is_leaf ? search_node(segment_, node, key).index : find_child_index(segment_, node, key);
  const Record* record =
      node.is_leaf ? segment_.get_object<Record>(node.records[index]) : remove_key(node.children[index], key);
  if (node.is_leaf || node.children[index] == 0) move_entries(node, index + 1, node, index, --node.entry_count - index);
  if (node.entry_count == 0) link = 0;
  return record;
}

const Record* Editor::delete_record(std::string_view key) {
  const Record* record = remove_key(root_, key);
  while (root_ != 0) {
    const Node& node = *segment_.get_object<Node>(root_);
    if (node.is_leaf || node.entry_count > 1) break;
    root_ = node.children[0];
  }
  return record;
}

}  // namespace clustermap::record_tree
