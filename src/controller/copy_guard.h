#pragma once

#include "controller/pg_analysis.h"
#include "controller/placement_history.h"

namespace clustermap::controller {

// What the leader knows besides the analyzer's inputs.
struct CopyGuardContext {
  EpochNumber epoch = 0;  // Of those inputs.
  // Up to `epoch`. A report from before the first does not count.
  std::vector<PlacementVersion> versions{};
  std::set<DaemonId> unconfirmed_ids{};  // See SuspectDaemons.
  std::set<DaemonId> awaited_ids{};
  bool are_reports_pending = false;
  // Epochs were skipped so recently that the latest reports may precede `versions`.
  bool has_skipped_epochs = false;
  // Every daemon has had the time to report from a map of this epoch.
  EpochNumber reported_epoch = UINT64_MAX;
};

// Answers whether the daemons of `query` may be stopped, erased or put into maintenance, and whether the `min_size` of
// its pools may rise, on the map that results from its writes.
//
// Every PG that one of the daemons serves or holds must be active, and keep `min_size` complete copies on other up
// daemons that are neither suspect nor in maintenance, and have served it ever since its report. An erasure also needs
// every other PG to be active, because an inactive one may be waiting for any daemon. If no daemon has ever reported,
// every acting daemon without a tombstone counts, and an erasure is also refused if the map shows that it may remove
// the last copy of a PG.
//
// With `release_epoch`, every PG must be reported from that epoch or a later one as active, with `min_size` such
// copies.
//
// Returns nullopt if a command must ask again: the first reports are not yet recorded in the map, a notice is
// missing while `are_reports_pending`, a report while `has_skipped_epochs` or after `reported_epoch`, or a needed
// daemon is in `awaited_ids`.
std::optional<pb::ControllerAnswer> check_copies(PgAnalyzer& analyzer, const pb::ControllerQuery& query,
                                                 const CopyGuardContext& context);

}  // namespace clustermap::controller
