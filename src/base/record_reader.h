#pragma once

#include <functional>
#include <optional>
#include <string_view>

namespace clustermap {

// Read access to records in bytewise key order, so that the same map code runs natively and in the module.
// Values are 8-byte aligned and stay valid until the records change.
class RecordReader {
 public:
  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~RecordReader() = default;
  virtual std::optional<std::string_view> find_record(std::string_view key) const = 0;
  // Visits the records whose keys start with `prefix` and are not less than `first_key`.
  virtual void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const = 0;
};

}  // namespace clustermap
