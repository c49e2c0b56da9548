#pragma once

#include <functional>
#include <memory>

#include "client/index/topology_index.h"
#include "map/access.h"
#include "protocol/delta.h"
#include "records/epoch_state.h"

// The indexes that a ClusterMap needs. They are stored with the sections that they are derived from, so the readers of
// a shared store compute nothing for an epoch. A change of their layout needs a new layout version of the store.
namespace clustermap::client {

// What a writer keeps in private memory, to update the indexes from a delta. Null in a reader.
using IndexSources = std::shared_ptr<const map::PrefixLengthIndex>;
using RecordFilter = std::function<bool(std::string_view key, std::string_view value)>;

struct IndexInput {
  const RecordReader& records;
  SectionMask sections;
  const RecordFilter& is_skipped;  // Unless empty, the records that count as absent and are never decoded.
};
// The input and the results of the previous epoch.
struct IndexBase {
  const RecordReader& records;
  const RecordSet& output;
  const IndexSources& sources;  // Not null.
};

// Whether the indexes depend on the record with `key`. The functions below read no other.
bool is_indexed_key(std::string_view key);

// Both functions store the indexes in `output`, which is a copy of the input's records, or a set without records if
// nothing will read them. They throw std::runtime_error for a quarantined record, and pass over the daemons at most
// once.

// Scans the pools, the daemons and the blocklist.
IndexSources build_indexes(RecordSet& output, const IndexInput& input);
// `delta` leads from `base` to `input`. Scans the daemons only if a pool uses a new device class.
IndexSources update_indexes(RecordSet& output, const IndexInput& input, const Delta& delta, const IndexBase& base);

std::optional<std::string_view> find_pool_key(const RecordSet& records, std::string_view pool_name);
const map::PrefixLengthIndex& get_prefix_lengths(const RecordSet& records);

}  // namespace clustermap::client
