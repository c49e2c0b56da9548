#pragma once

#include <optional>
#include <string_view>

#include "records/map_size.h"

namespace clustermap::sandbox {

// The records that an invocation reads.
class RecordView {
 public:
  virtual std::optional<std::string_view> find_record(std::string_view key) const = 0;
  // Returns the least key that starts with `prefix` and is not less than `key`, which starts with `prefix` too.
  virtual std::optional<std::string_view> seek_key(std::string_view prefix, std::string_view key) const = 0;
  virtual MapSize get_size() const = 0;

 protected:
  ~RecordView() = default;
};

}  // namespace clustermap::sandbox
