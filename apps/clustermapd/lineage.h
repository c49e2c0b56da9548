#pragma once

#include <optional>
#include <set>

#include "protocol/epoch_codec.h"

// The histories of a cluster form a tree for each bootstrap: a restore branches off at its source. Each history has
// command indexes of its own, and a record's version is a command index, so a version names a position in that tree.
namespace clustermap::server {

// The first and the last command index of a part of one history.
using IndexRange = std::pair<uint64_t, uint64_t>;
using IndexRanges = std::set<IndexRange>;

bool contains_index(const IndexRanges& ranges, uint64_t command_index);

IndexRanges subtract_ranges(const IndexRanges& ranges, const IndexRanges& excluded_ranges);

// What restores have read beside their sources.
struct RestoreInputs {
  IndexRanges cached;                    // The published records were those of a cache that had these commands.
  IndexRanges replaced;                  // That cache was of another branch, and lacked these commands of the source.
  IndexRanges surviving;                 // Surviving stores had these commands, so their fences were taken over.
  std::set<uint64_t> omitted_entries{};  // The hashes of log entries that a later ballot had replaced.
};

// Returns the value of a kRestoreInputsKeyPrefix record.
std::string encode_restore_inputs(uint64_t first_index, const RestoreInputs& inputs);

// The commands from which a state descends.
struct Lineage {
  IndexRanges ranges;    // One for each history, up to the source of the next.
  RestoreInputs inputs;  // Of all its restores.
  // Below this index, a restore of release 0.4 or earlier may have read any store.
  uint64_t unrecorded_input_end = 0;
};

// `records` include the system section, and were current at `command_index`.
Lineage read_lineage(const RecordSet& records, uint64_t command_index);

// Returns a range that the history of a map with these published records contains. It ends at the newest version.
IndexRange find_version_range(const RecordSet& records);

// The commands from which a cached map descends.
struct CacheLineage {
  IndexRange range;                           // In its own history.
  std::optional<IndexRanges> earlier_ranges;  // Unknown after a restore by release 0.4 or earlier.
  IndexRanges surviving_ranges{};             // As RestoreInputs::surviving, of the restores from which it descends.
  uint64_t first_epoch = UINT64_MAX;          // Of its own history, if that is known.
  IndexRanges earlier_epochs{};               // Those of other histories from which it is known to descend.
  std::set<uint64_t> final_epochs{};          // The ends of `earlier_epochs` that no unsealed write followed.
};

// Returns the field `lineage` of the members' records.
std::string encode_cache_lineage(const CacheLineage& lineage);
CacheLineage read_cache_lineage(const RecordSet& records, const Lineage& source);

// Whether the cached map `records` is of the last history of `lineage`, provided that both are of one bootstrap.
bool is_cache_of_history(const RecordSet& records, const Lineage& lineage);

// Returns the key and the version of a record of `later` whose version is in `range`, and that `earlier` lacks or has
// with another version. There is none if `later` descends from `earlier`, and `range` ends at or before `earlier`.
std::optional<std::pair<std::string, uint64_t>> find_missing_version(const RecordSet& earlier, const RecordSet& later,
                                                                     const IndexRange& range);

// Returns the part of `ranges`, which are those of one lineage, from which the versions of a cached map prove it to
// descend.
IndexRanges find_shared_ranges(const RecordSet& records, const IndexRanges& ranges);

// Visits the version of each member, daemon, agent, pool, client and blocklist entry.
void visit_versions(const RecordSet& records,
                    const std::function<void(std::string_view key, uint64_t version)>& visitor);

// Returns the index at which two states of one bootstrap diverge: the source of the earliest restore that only one of
// them has. That is 0 if release 0.2 made that restore, and UINT64_MAX if both are of the same history.
uint64_t find_divergence_index(const RecordSet& left, const RecordSet& right);

}  // namespace clustermap::server
