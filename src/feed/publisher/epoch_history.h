#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>

#include "feed/publisher/frame.h"
#include "records/epoch_state.h"

namespace clustermap::feed {

// The encoded deltas of the most recent consecutive epochs.
class EpochHistory {
 public:
  // The newest delta is kept even if it alone exceeds `max_bytes`.
  explicit EpochHistory(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Discards all deltas. The next one must follow `epoch`.
  void reset_to_epoch(EpochNumber epoch, const std::string& hash);
  // `digests` are those of the epoch that `delta` produces; without them it serves only receivers of all sections.
  // With the `parent_records`, a delta may also get a frame that reuses their suffixes.
  // Returns false and does nothing unless `delta` follows the newest epoch and its hash.
  bool append_delta(const pb::EpochDelta& delta, const std::optional<SectionDigests>& digests,
                    const RecordSet* parent_records = nullptr);
  // Extends this history backwards. Returns false and does nothing unless `older` ends at the base epoch and its hash.
  bool prepend_history(EpochHistory older);

  // Until the next call, keeps the deltas after `epoch` while they take at most `max_bytes`, whatever the usual limit.
  void retain_deltas(EpochNumber epoch, size_t max_bytes);

  size_t get_max_bytes() const { return max_bytes_; }
  // The parent of the oldest delta, which is the oldest epoch that a subscriber can resume from.
  EpochNumber get_base_epoch() const { return newest_epoch_ - entries_.size(); }
  EpochNumber get_newest_epoch() const { return newest_epoch_; }
  // The pointers are valid until the history changes, and nullptr for an epoch outside it.
  const std::string* find_hash(EpochNumber epoch) const;
  const Frame* find_frame(EpochNumber epoch, SectionMask sections, bool may_reuse_suffixes = false);
  // Decodes the delta, with its `section_digests`. Returns nullopt if either is not retained.
  std::optional<pb::EpochDelta> find_past_delta(EpochNumber epoch) const;
  // The size of the deltas after `epoch`, or nullopt if some of them are not retained.
  std::optional<size_t> count_bytes_after(EpochNumber epoch) const;

 private:
  struct Entry {
    std::array<Frame, kPublishedSections + 1> frames;  // By SectionMask; a filtered frame is encoded on first use.
    Frame suffix_reusing_frame;                        // Of all sections, or nullptr.
    std::string parent_hash;
    std::optional<SectionDigests> digests;
    size_t start_offset = 0;
  };

  void append_entry(Entry entry);
  void trim_entries();

  size_t max_bytes_;
  EpochNumber retained_epoch_ = 0;
  size_t max_retained_bytes_ = 0;
  EpochNumber newest_epoch_ = 0;
  std::string newest_hash_;
  size_t end_offset_ = 0;
  std::deque<Entry> entries_;
};

}  // namespace clustermap::feed
