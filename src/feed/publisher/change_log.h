#pragma once

#include <deque>

#include "feed/publisher/epoch_history.h"
#include "protocol/range_codec.h"

namespace clustermap::feed {

// The keys of the common records that the recent epochs have written, from which range deltas are made. It has no
// values, so it reaches much further back than an EpochHistory of the same size.
class ChangeLog {
 public:
  explicit ChangeLog(size_t max_bytes) : max_bytes_(max_bytes) {}

  void reset_to_epoch(EpochNumber epoch, std::string_view hash);
  // `delta` leads from `previous_records`, which are those of the newest epoch, to any later one.
  void append_delta(const pb::EpochDelta& delta, const RecordReader& previous_records);
  // Extends the log backwards to `epoch`, if `history` has the deltas for that.
  void extend_to_epoch(EpochNumber epoch, const EpochHistory& history);

  // Whether a range can start at `epoch`, and that epoch has `hash` unless this is null.
  bool contains_epoch(EpochNumber epoch, const std::string* hash) const;
  // In the order of their keys. Valid until the log changes.
  std::vector<ChangedRecord> list_changes_after(EpochNumber epoch) const;

 private:
  struct Entry {
    EpochNumber epoch;
    uint64_t hash_prefix;
    std::string changes{};  // For each write, a ChangeHeader and the key. Empty in the first entry.
  };

  void set_changes(Entry& entry, const pb::EpochDelta& delta, const RecordReader* previous_records);

  size_t max_bytes_;
  size_t change_bytes_ = 0;
  std::deque<Entry> entries_;
};

}  // namespace clustermap::feed
