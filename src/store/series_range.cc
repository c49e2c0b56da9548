#include "store/series_range.h"

#include <algorithm>

namespace clustermap::store {

uint64_t get_oldest_row(const pb::SeriesRange& range) {
  return has_gap(range) ? range.earlier_rows(0).first() : range.first();
}

bool contains_row(const pb::SeriesRange& range, uint64_t row_number) {
  const auto has_row = [&](const auto& rows) { return row_number >= rows.first() && row_number < rows.end(); };
  return has_row(range) || std::ranges::any_of(range.earlier_rows(), has_row);
}

pb::RowRange get_last_gap(const pb::SeriesRange& range) {
  pb::RowRange gap;
  gap.set_first(range.earlier_rows().rbegin()->end());
  gap.set_end(range.first());
  return gap;
}

void add_gap(pb::SeriesRange& range, uint64_t row_number) {
  pb::RowRange& rows = *range.add_earlier_rows();
  rows.set_first(range.first());
  rows.set_end(range.end());
  range.set_first(row_number);
  range.set_end(row_number);
}

void split_last_gap(pb::SeriesRange& range, uint64_t row_number) {
  // A sender that trims faster than it sends adds a gap with each chunk. Beyond this limit, the previous chunk is
  // dropped.
  constexpr int kMaxGapCount = 64;
  if (range.earlier_rows_size() >= kMaxGapCount) range.mutable_earlier_rows()->RemoveLast();
  pb::RowRange& rows = *range.add_earlier_rows();
  rows.set_first(row_number);
  rows.set_end(row_number);
}

void add_gap_row(pb::SeriesRange& range) {
  pb::RowRange& rows = *range.mutable_earlier_rows()->rbegin();
  rows.set_end(rows.end() + 1);
  if (rows.end() < range.first()) return;
  range.set_first(rows.first());
  range.mutable_earlier_rows()->RemoveLast();
}

void drop_rows_before(pb::SeriesRange& range, uint64_t row_number) {
  auto& earlier_rows = *range.mutable_earlier_rows();
  const auto get_first_gap_end = [&] { return earlier_rows.size() > 1 ? earlier_rows[1].first() : range.first(); };
  while (has_gap(range) && row_number >= get_first_gap_end()) earlier_rows.erase(earlier_rows.begin());
  const auto raise_bounds = [&](auto& rows) {
    rows.set_first(std::max(rows.first(), row_number));
    rows.set_end(std::max(rows.end(), row_number));
  };
  has_gap(range) ? raise_bounds(earlier_rows[0]) : raise_bounds(range);
}

}  // namespace clustermap::store
