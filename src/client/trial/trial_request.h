#pragma once

#include "client/index/map_state.h"
#include "clustermap/pg_history.h"
#include "protocol/trial.pb.h"

namespace clustermap::client {

// Collects the records that a trial reads, so that the helper takes the same path through the code as the library.
class TrialRequestBuilder {
 public:
  // The helper also computes the intervals of `pgs`. The records for which `is_skipped` holds are absent there.
  explicit TrialRequestBuilder(const std::vector<PgId>& pgs = {}, RecordFilter is_skipped = {});

  // The snapshots that are added later lack the fences of instances; see visit_instance_fence_requests().
  void omit_instance_fences() { omits_instance_fences_ = true; }

  // Adds what advance_map(`previous`, `epoch`) does, for a helper that already has `previous` if `holds_previous`.
  void add_first_epoch(const ClusterMap& previous, const VerifiedEpoch& epoch, bool holds_previous = false);
  // `epoch` follows the one that was added last, unless it has no delta.
  void add_next_epoch(const VerifiedEpoch& epoch);

  pb::TrialRequest take_request() { return std::move(request_); }

 private:
  bool is_needed(std::string_view key) const;
  void add_snapshot(const RecordSet& records);

  RecordFilter is_skipped_;
  bool omits_instance_fences_ = false;
  pb::TrialRequest request_;
};

// Passes the fences of instances in `records` as independent snapshots of a bounded size, until `visitor` returns
// false. Indexing visits those records but derives nothing from them, so neither process needs a copy of all of them.
void visit_instance_fence_requests(const RecordSet& records,
                                   const std::function<bool(const pb::TrialRequest&)>& visitor);

// Whether advance_map(`previous`, `epoch`) reads any record.
bool reads_records(const ClusterMap& previous, const VerifiedEpoch& epoch);

}  // namespace clustermap::client
