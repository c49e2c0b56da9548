#pragma once

#include <map>
#include <memory>
#include <set>

#include "protocol/epoch_codec.h"
#include "records/epoch_state.h"

namespace clustermap::gateway {

// By the key of a pool and an epoch that renamed or deleted it: its name before that epoch.
using FormerPoolNames = std::map<std::pair<std::string, EpochNumber>, std::string>;

// Returns an empty string unless `value` is a pool.
std::string decode_pool_name(std::optional<std::string_view> value);

// The current records, except that each pool has only its id and the name that it had in a past epoch. A pool that this
// epoch deleted is still present, so that the records that ended with it have a name.
class PastPools final : public RecordReader {
 public:
  // `former_names` has every rename and deletion from `first_known_epoch` to the epoch of `records`.
  PastPools(RecordSet records, std::shared_ptr<const FormerPoolNames> former_names, EpochNumber first_known_epoch)
      : records_(std::move(records)), former_names_(std::move(former_names)), first_known_epoch_(first_known_epoch) {}

  // Selects the epoch of `delta`. The epochs must ascend.
  void enter_epoch(const pb::EpochDelta& delta);
  // Returns the name that the selected epoch took from the pool with `key`, or an empty string.
  std::string find_replaced_name(std::string_view key) const;
  // True if an answer so far may be wrong, because it depends on an epoch before `first_known_epoch`.
  bool is_incomplete() const { return is_incomplete_; }

  std::optional<std::string_view> find_record(std::string_view key) const override;
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override {
    records_.scan_records(prefix, first_key, visitor);
  }

 private:
  std::string find_name(const std::string& key) const;

  RecordSet records_;
  std::shared_ptr<const FormerPoolNames> former_names_;
  EpochNumber first_known_epoch_;
  EpochNumber epoch_ = 0;
  uint64_t newest_version_ = 0;         // The commands up to this index are in the selected epoch.
  std::set<std::string> deleted_keys_;  // Of the pools that the selected epoch deleted.
  mutable std::map<std::string, std::string, std::less<>> values_;  // In the selected epoch. Empty for an absent pool.
  mutable bool is_incomplete_ = false;
};

}  // namespace clustermap::gateway
