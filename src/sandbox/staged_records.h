#pragma once

#include <vector>

#include "sandbox/speculative_records.h"

namespace clustermap::sandbox {

// Writes that only one activation sees. An activation scans the whole map by seeks while commands wait, so consecutive
// seeks, and the lookups of their results, are served from a batch that is read ahead.
class StagedRecords final : public RecordView {
 public:
  // `base` must not change during the lifetime of this object.
  explicit StagedRecords(const SpeculativeRecords& base) : base_(base), size_(base.get_size()) {}
  StagedRecords(const StagedRecords&) = delete;
  StagedRecords& operator=(const StagedRecords&) = delete;

  std::optional<std::string_view> find_record(std::string_view key) const override;
  std::optional<std::string_view> seek_key(std::string_view prefix, std::string_view key) const override;
  MapSize get_size() const override { return size_; }
  size_t get_written_bytes() const { return written_bytes_; }

  void add_writes(const Writes& writes);
  // Appends the writes that differ from the base to `changes`, in key order.
  void copy_changes(Writes& changes) const;

 private:
  // Finds the entries of a layer that loses none. Most lookups of a scan end where the previous one did, or just after.
  class LayerCursor {
   public:
    explicit LayerCursor(const WriteLayer& layer) : entries_(layer.entries), position_(entries_.end()) {}
    // Returns nullptr if the layer has no entry for `key`.
    const WriteLayer::Entry* find_entry(std::string_view key);

   private:
    const WriteLayer::Entries& entries_;
    WriteLayer::Entries::const_iterator position_;
  };

  std::optional<std::string_view> find_base_record(std::string_view key) const;
  // Replaces the batch with the first records, at most `max_count`, that start with `prefix` and are not less than
  // `key`. Tombstones count towards `max_count`, so the batch may be empty although such a record exists.
  void read_batch(std::string_view prefix, std::string_view key, size_t max_count) const;

  const SpeculativeRecords& base_;
  WriteLayer writes_;
  mutable LayerCursor staged_cursor_{writes_};
  mutable LayerCursor speculative_cursor_{base_.get_speculative_writes()};
  MapSize size_;
  size_t written_bytes_ = 0;
  // Records without another key between them. The one at `batch_index_` is the latest that a seek took from it.
  mutable std::vector<record_tree::RecordView> batch_;
  mutable size_t batch_index_ = 0;
};

}  // namespace clustermap::sandbox
