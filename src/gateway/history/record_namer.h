#pragma once

#include <map>
#include <string>

#include "protocol/epoch_codec.h"

namespace clustermap::gateway {

// Names a changed record by its key, which also works for a deletion. A name is the words that the record's removal
// takes, such as "vm-17" for a client or "volumes 5" for an override.
class RecordNamer {
 public:
  // `records` must outlive it, and give the names of the pools that exist.
  explicit RecordNamer(const RecordReader& records) : records_(records) {}

  // Call it for the values before the first change, and for each change in order. It learns the names of pools.
  void observe_write(std::string_view key, std::optional<std::string_view> value);
  std::string format_name(std::string_view key) const;

 private:
  std::string format_pool_name(PoolId id, bool prefers_current_name) const;

  const RecordReader& records_;
  std::map<PoolId, std::string> past_pool_names_;
};

}  // namespace clustermap::gateway
