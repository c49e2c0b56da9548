#pragma once

#include "map/record_codec.h"
#include "records/record_set.h"

namespace clustermap::restore {

// Calls `visitor` with the key and the contents of each well-formed record under `prefix`. It scans a copy, so
// `visitor` may change `records`.
template <typename Table>
void visit_records(const RecordSet& records, std::string_view prefix, const auto& visitor) {
  RecordSet(records).scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    if (const Table* record = map::decode_record<Table>(value)) visitor(key, *record);
    return true;
  });
}

inline void delete_records(RecordSet& records, std::string_view prefix) {
  RecordSet(records).scan_records(prefix, {}, [&](std::string_view key, std::string_view /*value*/) {
    records.delete_record(key);
    return true;
  });
}

}  // namespace clustermap::restore
