#pragma once

#include "protocol/store.pb.h"

// The stored rows of a series, which has gaps while the history that a snapshot deferred is being downloaded.
namespace clustermap::store {

inline bool has_gap(const pb::SeriesRange& range) { return !range.earlier_rows().empty(); }
// The rows before this one are trimmed.
uint64_t get_oldest_row(const pb::SeriesRange& range);
bool contains_row(const pb::SeriesRange& range, uint64_t row_number);
// Requires has_gap().
pb::RowRange get_last_gap(const pb::SeriesRange& range);

// Makes a gap from the end of `range` to `row_number`.
void add_gap(pb::SeriesRange& range, uint64_t row_number);
// Divides the last gap, which must contain `row_number`, so that the last gap starts there.
void split_last_gap(pb::SeriesRange& range, uint64_t row_number);
// Adds the first row of the last gap.
void add_gap_row(pb::SeriesRange& range);
// Marks the rows before `row_number` as trimmed, whether they are stored or in a gap.
void drop_rows_before(pb::SeriesRange& range, uint64_t row_number);

}  // namespace clustermap::store
