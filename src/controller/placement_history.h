#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <set>

#include "controller/pg_locator.h"
#include "controller/types.h"
#include "map/placement_filter.h"
#include "records/record_set.h"

namespace clustermap::controller {

// Whether a write of `key` can change a PG's mapping.
bool is_placement_key(std::string_view key);

// Everything that decides a PG's mapping, from `first_epoch` until the next version. Any thread may read a copy.
struct PlacementVersion {
  using KeySet = std::set<std::string, std::less<>>;

  EpochNumber first_epoch = 0;
  RecordSet sections{};  // Topology and pools.
  // The daemons, pools, overrides and acting sets that differ from the previous version.
  std::shared_ptr<const KeySet> changed_keys{};
};

// The recent versions of everything that decides a PG's mapping. They show a change that has been undone since, which
// no comparison with the current map can. Does no I/O.
class PlacementHistory {
 public:
  static constexpr ServiceTime kRetention{10'000};
  static constexpr size_t kMaxVersionCount = 2048;

  explicit PlacementHistory(ServiceTime retention = kRetention) : retention_(retention) {}

  // `changed_keys` are those that the epoch wrote, or nullopt if epochs were skipped.
  void add_epoch(const RecordSet& records, EpochNumber epoch,
                 const std::optional<std::vector<std::string_view>>& changed_keys, ServiceTime now);

  // Oldest first.
  std::vector<PlacementVersion> copy_versions() const { return {versions_.begin(), versions_.end()}; }
  bool has_epoch(EpochNumber epoch) const { return !versions_.empty() && versions_.front().first_epoch <= epoch; }
  // Returns the first epoch of the oldest version that started after `time`, or nullopt if there is none.
  std::optional<EpochNumber> find_epoch_after(ServiceTime time) const;
  // `pool` and `placement` are those of the latest epoch. Returns whether the PG has had another `up` since
  // `decision_epoch`, another `acting` under its current sequence, or another sequence since `notice_epoch`. Between
  // the two epochs, the library decides whether a request survives a change of the sequence.
  bool has_other_mapping(const fb::Pool& pool, const map::Placement& placement, EpochNumber decision_epoch,
                         EpochNumber notice_epoch);

 private:
  struct Version : PlacementVersion {
    Version(EpochNumber epoch, ServiceTime time) : PlacementVersion{epoch}, start_time(time) {}
    Version(const Version&) = delete;

    bool may_move_pg(Version& previous, const fb::Pool& pool, uint32_t pg);

    ServiceTime start_time;
    PgLocator locator{sections};
    // The differences from the previous version.
    bool changes_daemon = false;
    absl::flat_hash_set<size_t> key_hashes;  // Of `changed_keys`. A collision only causes a needless comparison.
    std::map<std::string, map::PlacementFilter, std::less<>> filters;  // By device class.
  };

  ServiceTime retention_;
  std::deque<Version> versions_;
};

}  // namespace clustermap::controller
