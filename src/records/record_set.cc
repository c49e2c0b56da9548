#include "records/record_set.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

namespace clustermap {
namespace {

using record_tree::Cursor;
using record_tree::Editor;
using record_tree::Record;
using record_tree::RecordView;

static_assert(std::endian::native == std::endian::little, "hashes and frames store integers in native byte order");

// A record's header, its padding and its share of the nodes, on average.
constexpr size_t kRecordOverheadBytes = 32;
// An upper bound of the same, after a compaction.
constexpr size_t kMaxRecordOverheadBytes = 40;
// A compaction starts when the garbage reaches 50 to 100% of the contents, or of one of these.
constexpr size_t kMinPrivateGarbageBytes = 4 << 20;
// A host has only one shared copy, and each of its compactions makes every reader map a generation.
constexpr size_t kMinSharedGarbageBytes = 8 << 20;
// A compaction copies this many bytes for each byte that a change appends.
constexpr size_t kCompactionRatio = 8;
// A segment's address space, which RLIMIT_AS counts: the contents, as much garbage, and the changes during a
// compaction.
constexpr size_t kCapacityRatio = 3;
// A snapshot outgrows its first segment, and then gets a roomy one. If it nearly filled a segment, a whole fleet would
// compact at the same time.
constexpr size_t kSmallSectionCapacityRatio = 8;
constexpr size_t kMaxSmallSectionCapacity = 32 << 20;
// Every reader of a host may have an overlay at the same time, so it tolerates less garbage than a segment.
constexpr size_t kMinOverlayGarbageBytes = 1 << 20;
// A compaction starts once a fence would copy more than this; see Segment::start_extent().
constexpr size_t kMaxMergeBytes = 4 << 20;

// The first bytes at which a section's keys start, in key order. The system section has every other byte.
constexpr std::array<std::string_view, 6> kSectionBoundaries = {"a", "b", "p", "q", "t", "u"};

size_t get_section_index(std::string_view key) { return static_cast<size_t>(get_section(key)); }

void account_record(RecordSet::SectionRoot& root, std::string_view key, std::string_view value, int64_t sign) {
  accumulate_digest(root.digest, compute_record_digest(key, value), sign);
  root.record_count += sign;
  root.byte_count += sign * (key.size() + value.size());
}

}  // namespace

Digest compute_record_digest(std::string_view key, std::string_view value) {
  const auto key_size = static_cast<uint32_t>(key.size());
  return compute_sha256({{reinterpret_cast<const char*>(&key_size), sizeof key_size}, key, value});
}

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

// Makes one change to one section, and holds the lock of its segment meanwhile.
class RecordSet::SectionEditor {
 public:
  // Ensures that the segment has room for `byte_count` bytes, and for an index: if only the copy that gets the index
  // moved to a new segment, each later copy would do so again.
  SectionEditor(RecordSet& records, size_t section_index, size_t byte_count, bool writes_index = false,
                Memory memory = Memory::kPrivate)
      : records_(records),
        section_index_(section_index),
        root_(records.roots_[section_index]),
        state_(records.edit_states_[section_index]),
        byte_count_(byte_count) {
    if (!records.segments_) records = {};
    if (records.is_copied_.is_set.load(std::memory_order_relaxed)) {
      records.is_copied_.is_set.store(false, std::memory_order_relaxed);
      for (EditState& state : records.edit_states_) state.first_exclusive = state.next_first_exclusive = 0;
    }
    segment_ = records.get_segment(section_index);
    if (segment_ != nullptr) lock_ = segment_->acquire_lock();
    is_shared_ = memory == Memory::kShared ||
                 (segment_ != nullptr && segment_->is_writable() && !segment_->get_extents().empty());
    if (segment_ != nullptr && segment_->has_room(byte_count + (writes_index ? 0 : segment_->get_index_size()))) return;
    if (segment_ != nullptr && segment_->get_foreign_size() > 0 && try_start_overlay()) return;
    start_compaction();
    continue_compaction(SIZE_MAX);
  }

  Segment& get_segment() const { return *segment_; }

  // Deletes `key` if `value` is nullopt.
  void change_record(std::string_view key, std::optional<std::string_view> value) {
    // The compaction must also keep up with the indexes that copies of this set have appended since its last change.
    const size_t index_growth = segment_->get_size() - size_t{state_.end} * Segment::kAlignment;
    const size_t initial_size = segment_->get_size() - std::min(index_growth, 2 * segment_->get_index_size());
    segment_->prefetch_end();
    const auto change_tree = [&](Editor editor) {
      return value ? editor.put_record(key, *value) : editor.delete_record(key);
    };
    if (const Record* previous = change_tree(make_editor(*segment_, root_.tree, state_.first_exclusive))) {
      account_record(root_, key, previous->get_value(), -1);
    }
    if (value) account_record(root_, key, *value, 1);
    root_.index = 0;
    state_.end = segment_->get_end();

    if (Segment* next = get_next_segment()) {
      next_lock_ = next->acquire_lock();
      if (!next->has_room(byte_count_ + get_max_compacted_bytes())) {
        // Large changes or other copies of the set have filled it.
        start_compaction();
      } else if (key < get_first_uncopied_key()) {
        change_tree(make_editor(*next, state_.next_tree, state_.next_first_exclusive));
      }
    } else if (needs_compaction()) {
      start_compaction();
    } else {
      return;
    }
    continue_compaction(kCompactionRatio * (segment_->get_size() - initial_size));
  }

  // Leaves the first shared segment as soon as that lacks room for the garbage.
  void append_records(std::span<const RecordView> records) {
    Editor editor = make_editor(*segment_, root_.tree, state_.first_exclusive);
    for (size_t index = 0; index < records.size(); index += record_tree::kMaxEntryCount) {
      editor.append_leaf(records.subspan(index, std::min<size_t>(record_tree::kMaxEntryCount, records.size() - index)));
    }
    for (const auto& [key, value] : records) account_record(root_, key, value, 1);
    state_.end = segment_->get_end();
    if (is_shared_ && segment_->get_capacity() <= 2 * kMinSharedGarbageBytes &&
        estimate_live_bytes() + kMinSharedGarbageBytes > get_max_size()) {
      start_compaction();
      continue_compaction(SIZE_MAX);
    }
  }

 private:
  static Editor make_editor(Segment& segment, SegmentOffset& tree, SegmentOffset& first_exclusive) {
    if (first_exclusive == 0) first_exclusive = segment.get_end();
    return {segment, tree, first_exclusive};
  }

  Segment* get_next_segment() const { return records_.segments_->next[section_index_].get(); }

  std::string_view get_first_uncopied_key() const {
    return state_.first_uncopied == 0 ? "" : segment_->get_object<Record>(state_.first_uncopied)->get_key();
  }

  size_t get_max_compacted_bytes() const {
    return root_.byte_count + root_.record_count * kMaxRecordOverheadBytes + 2 * record_tree::kMaxChangeBytes;
  }

  size_t get_min_garbage_bytes() const { return is_shared_ ? kMinSharedGarbageBytes : kMinPrivateGarbageBytes; }

  size_t estimate_live_bytes() const { return root_.byte_count + root_.record_count * kRecordOverheadBytes; }

  // Moves the changes since the section came from a StoreReader to a new overlay. Returns false if they are so many
  // that a copy of the section needs less memory.
  bool try_start_overlay() {
    const auto first_private = static_cast<SegmentOffset>(segment_->get_foreign_size() / Segment::kAlignment);
    const size_t changed_bytes = record_tree::count_copied_bytes(*segment_, root_.tree, first_private);
    if (2 * changed_bytes > estimate_live_bytes() || segment_->get_foreign_size() > Segment::kMaxCapacity / 4) {
      return false;
    }
    auto overlay = std::make_shared<Segment>(
        *segment_,
        2 * changed_bytes + kCapacityRatio * (byte_count_ + segment_->get_index_size()) + kMinOverlayGarbageBytes);
    next_lock_ = overlay->acquire_lock();
    overlay->set_index_size(segment_->get_index_size());
    records_.set_segments(section_index_, records_.segments_->current[section_index_], overlay);
    state_ = {.next_tree = root_.tree};
    make_editor(*overlay, state_.next_tree, state_.next_first_exclusive).copy_tree(*segment_, first_private);
    replace_segment();
    return true;
  }

  // The rest of the segment is for the changes during a compaction.
  size_t get_max_size() const { return (segment_->get_capacity() - segment_->get_index_size()) / 4 * 3; }

  bool needs_compaction() const {
    // An overlay is replaced when it is full.
    if (segment_->get_foreign_size() > 0) return false;
    const size_t live_bytes = estimate_live_bytes() + segment_->get_index_size();
    // The limit is random, because all machines apply the same changes and would otherwise compact at the same time.
    const size_t garbage_limit = std::max(live_bytes, get_min_garbage_bytes()) / 512 * (256 + segment_->get_id() % 256);
    return segment_->get_size() > std::min(live_bytes + garbage_limit, get_max_size()) ||
           segment_->get_merge_size() > kMaxMergeBytes;
  }

  void start_compaction() {
    const size_t index_size = segment_ == nullptr ? 0 : segment_->get_index_size();
    const size_t required_bytes = get_max_compacted_bytes() + index_size + byte_count_;
    if (required_bytes > Segment::kMaxCapacity / 2) {
      throw std::system_error(ENOMEM, std::generic_category(), "a section of the map exceeds 16 GiB");
    }
    const size_t min_capacity =
        std::clamp(kSmallSectionCapacityRatio * required_bytes, 2 * get_min_garbage_bytes(), kMaxSmallSectionCapacity);
    auto next =
        std::make_shared<Segment>(std::clamp(kCapacityRatio * required_bytes, min_capacity, Segment::kMaxCapacity));
    next->set_index_size(index_size);
    if (is_shared_) next->start_extent();
    next_lock_ = next->acquire_lock();
    records_.set_segments(section_index_, segment_ == nullptr ? nullptr : records_.segments_->current[section_index_],
                          std::move(next));
    state_.next_tree = state_.next_first_exclusive = state_.first_uncopied = 0;
  }

  // Copies at least one leaf. After the last one, replaces the segment.
  void continue_compaction(size_t byte_count) {
    Segment& next = *get_next_segment();
    if (root_.tree != 0) {
      Editor editor = make_editor(next, state_.next_tree, state_.next_first_exclusive);
      const size_t initial_size = next.get_size();
      for (Cursor cursor(*segment_, root_.tree, get_first_uncopied_key()); !cursor.is_at_end();) {
        state_.first_uncopied = cursor.get_offset();
        if (next.get_size() - initial_size > byte_count) return;
        std::array<const Record*, record_tree::kMaxEntryCount> leaf;
        size_t count = 0;
        for (; count < leaf.size() && !cursor.is_at_end(); cursor.advance()) {
          __builtin_prefetch(leaf[count++] = &cursor.get_record());
        }
        std::array<RecordView, record_tree::kMaxEntryCount> views;
        for (size_t index = 0; index < count; ++index)
          views[index] = {leaf[index]->get_key(), leaf[index]->get_value()};
        editor.append_leaf({views.data(), count});
      }
    }
    replace_segment();
  }

  void replace_segment() {
    Segment& next = *get_next_segment();
    root_.tree = state_.next_tree;
    root_.index = 0;
    state_ = {.end = next.get_end(), .first_exclusive = state_.next_first_exclusive};
    lock_ = std::move(next_lock_);
    if (!retained_segments_) retained_segments_ = records_.segments_;
    records_.set_segments(section_index_, records_.segments_->next[section_index_], nullptr);
    segment_ = &next;
  }

  RecordSet& records_;
  size_t section_index_;
  SectionRoot& root_;
  EditState& state_;
  size_t byte_count_;
  bool is_shared_;
  // The arguments of the change may point into a replaced segment.
  std::shared_ptr<const Segments> retained_segments_;
  Segment* segment_;
  std::unique_lock<std::mutex> lock_;
  std::unique_lock<std::mutex> next_lock_;
};

void RecordSet::set_segments(size_t section_index, std::shared_ptr<Segment> current, std::shared_ptr<Segment> next) {
  auto segments = segments_ ? std::make_shared<Segments>(*segments_) : std::make_shared<Segments>();
  segments->current[section_index] = std::move(current);
  segments->next[section_index] = std::move(next);
  segments_ = std::move(segments);
}

std::optional<std::string_view> RecordSet::find_record(std::string_view key) const {
  const size_t index = get_section_index(key);
  const Segment* segment = get_segment(index);
  const Record* record = segment == nullptr ? nullptr : record_tree::find_record(*segment, roots_[index].tree, key);
  return record == nullptr ? std::nullopt : std::optional(record->get_value());
}

// Visits records in key order until `visit` returns false.
template <typename Visit>
void RecordSet::visit_records(std::string_view first_key, const Visit& visit) const {
  for (auto boundary = std::ranges::upper_bound(kSectionBoundaries, first_key);; first_key = *boundary++) {
    const bool is_last = boundary == kSectionBoundaries.end();
    const size_t index = get_section_index(first_key);
    if (const Segment* segment = get_segment(index)) {
      for (Cursor cursor(*segment, roots_[index].tree, first_key); !cursor.is_at_end(); cursor.advance()) {
        const Record& record = cursor.get_record();
        if (!is_last && record.get_key().substr(0, 1) >= *boundary) break;
        if (!visit(record)) return;
      }
    }
    if (is_last) return;
  }
}

void RecordSet::scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const {
  visit_records(std::max(prefix, first_key), [&](const Record& record) {
    return record.get_key().starts_with(prefix) && visitor(record.get_key(), record.get_value());
  });
}

std::optional<std::string_view> RecordSet::seek_key(std::string_view key) const {
  std::optional<std::string_view> found_key;
  visit_records(key, [&](const Record& record) {
    found_key = record.get_key();
    return false;
  });
  return found_key;
}

void RecordSet::prefetch_records(std::span<const std::string_view> keys) const {
  std::array<record_tree::Search, kMaxPrefetchCount> searches;
  size_t count = 0;
  for (const std::string_view key : keys) {
    const size_t index = get_section_index(key);
    if (roots_[index].tree != 0) searches.at(count++) = {get_segment(index), roots_[index].tree, key};
  }
  record_tree::prefetch_paths({searches.data(), count});
}

void RecordSet::put_record(std::string_view key, std::string_view value) {
  const size_t byte_count = Record::get_value_offset(key.size()) + value.size() + record_tree::kMaxChangeBytes;
  SectionEditor(*this, get_section_index(key), byte_count).change_record(key, value);
}

void RecordSet::delete_record(std::string_view key) {
  if (!find_record(key)) return;
  SectionEditor(*this, get_section_index(key), record_tree::kMaxChangeBytes).change_record(key, std::nullopt);
}

void RecordSet::append_records(std::span<const RecordView> records, Memory memory) {
  while (!records.empty()) {
    const size_t index = get_section_index(records.front().key);
    size_t count = 0;
    size_t byte_count = record_tree::kMaxChangeBytes;
    for (; count < records.size() && get_section_index(records[count].key) == index; ++count) {
      byte_count += records[count].key.size() + records[count].value.size() + kMaxRecordOverheadBytes;
    }
    SectionEditor editor(*this, index, byte_count, /*writes_index=*/false, memory);
    if (memory == Memory::kShared && editor.get_segment().get_extents().empty()) editor.get_segment().start_extent();
    editor.append_records(records.first(count));
    records = records.subspan(count);
  }
}

size_t RecordSet::get_record_count() const {
  return std::transform_reduce(roots_.begin(), roots_.end(), size_t{0}, std::plus(),
                               std::mem_fn(&SectionRoot::record_count));
}

size_t RecordSet::get_byte_count() const {
  return std::transform_reduce(roots_.begin(), roots_.end(), size_t{0}, std::plus(),
                               std::mem_fn(&SectionRoot::byte_count));
}

size_t RecordSet::count_unshared_bytes(const RecordSet& other) const {
  size_t byte_count = 0;
  for (size_t index = 0; index < kSectionCount; ++index) {
    const Segment* segment = get_segment(index);
    if (segment != nullptr && segment != other.get_segment(index)) byte_count += segment->get_accessible_size();
  }
  return byte_count;
}

const void* RecordSet::find_index(Section section) const {
  const auto index = static_cast<size_t>(section);
  return roots_[index].index == 0 ? nullptr : get_segment(index)->get_object<char>(roots_[index].index);
}

void RecordSet::write_index(Section section, size_t max_byte_count, const IndexWriter& writer) {
  if (Segment* previous = get_segment(static_cast<size_t>(section))) {
    const auto lock = previous->acquire_lock();
    previous->set_index_size(max_byte_count);
  }
  const SectionEditor editor(*this, static_cast<size_t>(section), max_byte_count, true);
  Segment& segment = editor.get_segment();
  const SegmentOffset begin = segment.get_end();
  try_restore_index(section, writer(segment));
  segment.mark_published_tail(begin);
}

bool RecordSet::try_restore_index(Section section, const void* index) {
  const Segment* segment = get_segment(static_cast<size_t>(section));
  if (segment == nullptr || !segment->contains(index)) return false;
  roots_[static_cast<size_t>(section)].index =
      (static_cast<const char*>(index) - segment->get_base()) / Segment::kAlignment;
  return true;
}

void RecordSet::copy_section(Section section, const RecordSet& other) {
  const auto index = static_cast<size_t>(section);
  if (get_segment(index) != other.get_segment(index) ||
      (segments_ && other.segments_ && segments_->next[index] != other.segments_->next[index])) {
    const Segments segments = other.segments_ ? *other.segments_ : Segments();
    set_segments(index, segments.current[index], segments.next[index]);
  }
  roots_[index] = other.roots_[index];
  edit_states_[index] = other.edit_states_[index];
  is_copied_ = other.is_copied_;
}

}  // namespace clustermap
