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

pb::RowRange get_first_gap(const pb::SeriesRange& range) {
  pb::RowRange gap;
  gap.set_first(range.earlier_rows(0).end());
  gap.set_end(range.earlier_rows_size() > 1 ? range.earlier_rows(1).first() : range.first());
  return gap;
}

void add_gap(pb::SeriesRange& range, uint64_t row_number) {
  pb::RowRange& rows = *range.add_earlier_rows();
  rows.set_first(range.first());
  rows.set_end(range.end());
  range.set_first(row_number);
  range.set_end(row_number);
}

void add_gap_row(pb::SeriesRange& range) {
  const pb::RowRange gap = get_first_gap(range);
  auto& earlier_rows = *range.mutable_earlier_rows();
  if (gap.first() + 1 < gap.end()) return earlier_rows[0].set_end(gap.first() + 1);
  const uint64_t oldest_row = get_oldest_row(range);
  earlier_rows.erase(earlier_rows.begin());
  has_gap(range) ? earlier_rows[0].set_first(oldest_row) : range.set_first(oldest_row);
}

void drop_rows_before(pb::SeriesRange& range, uint64_t row_number) {
  auto& earlier_rows = *range.mutable_earlier_rows();
  while (has_gap(range) && row_number >= get_first_gap(range).end()) earlier_rows.erase(earlier_rows.begin());
  const auto raise_bounds = [&](auto& rows) {
    rows.set_first(std::max(rows.first(), row_number));
    rows.set_end(std::max(rows.end(), row_number));
  };
  has_gap(range) ? raise_bounds(earlier_rows[0]) : raise_bounds(range);
}

}  // namespace clustermap::store
