// A copy-on-write B+ tree. Nodes are removed when empty and never merged, so there is at most one leaf per record.
#include "records/record_set.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <utility>
#include <vector>

namespace clustermap {
namespace {

static_assert(std::endian::native == std::endian::little, "hashes and frames store integers in native byte order");

constexpr size_t kMaxNodeEntries = 32;

// An immutable key and value in one shared allocation. Every server process holds all records, so the count is
// intrusive: std::shared_ptr would add 24 bytes to each.
class Record {
 public:
  Record(std::string_view key, std::string_view value)
      : header_(new(::operator new(sizeof(Header) + align_size(key.size()) + value.size()))
                    Header{1, static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())}) {
    std::ranges::copy(key, get_bytes());
    std::ranges::copy(value, get_bytes() + align_size(key.size()));
  }
  Record(const Record& other) : header_(other.header_) { ++header_->reference_count; }
  Record(Record&& other) noexcept : header_(std::exchange(other.header_, nullptr)) {}
  Record& operator=(Record other) noexcept {
    std::swap(header_, other.header_);
    return *this;
  }
  ~Record() {
    if (header_ != nullptr && --header_->reference_count == 0) ::operator delete(header_);
  }

  std::string_view get_key() const { return {get_bytes(), header_->key_size}; }
  std::string_view get_value() const { return {get_bytes() + align_size(header_->key_size), header_->value_size}; }
  void prefetch_key() const { __builtin_prefetch(header_); }
  Digest compute_digest() const {
    const std::string_view key_size(reinterpret_cast<const char*>(&header_->key_size), sizeof header_->key_size);
    return compute_sha256({key_size, get_key(), get_value()});
  }

 private:
  // Followed by the key, padding and the value.
  struct alignas(uint64_t) Header {
    std::atomic<uint32_t> reference_count;
    uint32_t key_size;
    uint32_t value_size;
  };

  static size_t align_size(size_t size) { return (size + alignof(Header) - 1) / alignof(Header) * alignof(Header); }
  char* get_bytes() const { return reinterpret_cast<char*>(header_ + 1); }

  Header* header_;
};

// Adds `term`, multiplied by `sign` (1 or -1), to `sum`.
void accumulate_digest(Digest& sum, const Digest& term, int64_t sign) {
  using Limbs = std::array<uint32_t, 8>;
  auto sum_limbs = std::bit_cast<Limbs>(sum);
  const auto term_limbs = std::bit_cast<Limbs>(term);
  int64_t carry = 0;
  for (size_t index = 0; index < sum_limbs.size(); ++index) {
    carry += sum_limbs[index] + sign * term_limbs[index];
    sum_limbs[index] = static_cast<uint32_t>(carry);
    carry >>= 32;
  }
  sum = std::bit_cast<Digest>(sum_limbs);
}

}  // namespace

// A leaf has no children. In an inner node, entries[N] for N > 0 is a lower bound of the keys below children[N].
struct RecordSet::Node {
  std::vector<Record> entries;
  std::vector<std::shared_ptr<Node>> children;
};

namespace {

using Node = RecordSet::Node;

// A binary search would otherwise wait for one cache miss after another.
void prefetch_keys(const Node& node) {
  for (const Record& record : node.entries) record.prefetch_key();
}

ptrdiff_t find_child_index(const Node& node, std::string_view key) {
  prefetch_keys(node);
  const auto first_bound = node.entries.begin() + 1;
  return std::ranges::upper_bound(first_bound, node.entries.end(), key, {}, &Record::get_key) - first_bound;
}

auto find_lower_bound(auto& leaf, std::string_view key) {
  prefetch_keys(leaf);
  return std::ranges::lower_bound(leaf.entries, key, {}, &Record::get_key);
}

Node& make_unshared(std::shared_ptr<Node>& node) {
  if (node.use_count() > 1) node = std::make_shared<Node>(*node);
  // Orders the coming writes after the reads of a thread that has just released its reference.
  std::atomic_thread_fence(std::memory_order_acquire);
  return *node;
}

template <typename T>
std::vector<T> take_upper_half(std::vector<T>& items) {
  const auto middle = items.begin() + std::ssize(items) / 2;
  std::vector<T> upper_half(std::make_move_iterator(middle), std::make_move_iterator(items.end()));
  items.erase(middle, items.end());
  items.shrink_to_fit();
  return upper_half;
}

void split_child_if_full(Node& parent, ptrdiff_t child_index) {
  Node& child = *parent.children[child_index];
  if (child.entries.size() < kMaxNodeEntries) return;
  auto sibling = std::make_shared<Node>(Node{take_upper_half(child.entries), take_upper_half(child.children)});
  parent.entries.emplace(parent.entries.begin() + child_index + 1, sibling->entries.front().get_key(), "");
  parent.children.insert(parent.children.begin() + child_index + 1, std::move(sibling));
}

// Returns the record that `record` replaces.
std::optional<Record> insert_record(Node& node, Record record) {
  if (node.children.empty()) {
    const auto position = find_lower_bound(node, record.get_key());
    if (position != node.entries.end() && position->get_key() == record.get_key()) {
      return std::exchange(*position, std::move(record));
    }
    node.entries.insert(position, std::move(record));
    return std::nullopt;
  }
  const ptrdiff_t child_index = find_child_index(node, record.get_key());
  auto replaced = insert_record(make_unshared(node.children[child_index]), std::move(record));
  split_child_if_full(node, child_index);
  return replaced;
}

// `key` must be present.
Record remove_record(Node& node, std::string_view key) {
  if (node.children.empty()) {
    const auto position = find_lower_bound(node, key);
    Record removed = std::move(*position);
    node.entries.erase(position);
    return removed;
  }
  const ptrdiff_t child_index = find_child_index(node, key);
  Record removed = remove_record(make_unshared(node.children[child_index]), key);
  if (node.children[child_index]->entries.empty()) {
    node.entries.erase(node.entries.begin() + child_index);
    node.children.erase(node.children.begin() + child_index);
  }
  return removed;
}

// Returns false once `visitor` has.
bool visit_records(const Node& node, std::string_view first_key, const auto& visitor) {
  if (node.children.empty()) return std::all_of(find_lower_bound(node, first_key), node.entries.end(), visitor);
  return std::all_of(node.children.begin() + find_child_index(node, first_key), node.children.end(),
                     [&](const auto& child) { return visit_records(*child, std::exchange(first_key, {}), visitor); });
}

}  // namespace

std::optional<std::string_view> RecordSet::find_record(std::string_view key) const {
  const Node* node = root_.get();
  if (node == nullptr) return std::nullopt;
  while (!node->children.empty()) node = node->children[find_child_index(*node, key)].get();
  const auto position = find_lower_bound(*node, key);
  if (position == node->entries.end() || position->get_key() != key) return std::nullopt;
  return position->get_value();
}

void RecordSet::scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const {
  if (!root_) return;
  visit_records(*root_, std::max(prefix, first_key), [&](const Record& record) {
    return record.get_key().starts_with(prefix) && visitor(record.get_key(), record.get_value());
  });
}

std::optional<std::string_view> RecordSet::seek_key(std::string_view key) const {
  std::optional<std::string_view> found_key;
  scan_records("", key, [&](std::string_view record_key, std::string_view) {
    found_key = record_key;
    return false;
  });
  return found_key;
}

void RecordSet::put_record(std::string_view key, std::string_view value) {
  Record record(key, value);
  Digest& digest = digests_[static_cast<size_t>(get_section(key))];
  accumulate_digest(digest, record.compute_digest(), 1);
  byte_count_ += key.size() + value.size();
  if (!root_) root_ = std::make_shared<Node>();
  if (const auto replaced = insert_record(make_unshared(root_), std::move(record))) {
    accumulate_digest(digest, replaced->compute_digest(), -1);
    byte_count_ -= key.size() + replaced->get_value().size();
  } else {
    ++record_count_;
  }
  if (root_->entries.size() == kMaxNodeEntries) {
    root_ = std::make_shared<Node>(Node{{Record("", "")}, {root_}});
    split_child_if_full(*root_, 0);
  }
}

void RecordSet::delete_record(std::string_view key) {
  if (!find_record(key)) return;
  const Record removed = remove_record(make_unshared(root_), key);
  accumulate_digest(digests_[static_cast<size_t>(get_section(removed.get_key()))], removed.compute_digest(), -1);
  byte_count_ -= removed.get_key().size() + removed.get_value().size();
  if (--record_count_ == 0) root_.reset();
  while (root_ && root_->children.size() == 1) root_ = std::shared_ptr(root_->children.front());
}

}  // namespace clustermap
