#pragma once

#include "base/record_reader.h"
#include "sandbox/write_layer.h"

namespace clustermap::sandbox {

// `base` with the writes of `layer`. Both must outlive this object.
class LayeredRecords final : public RecordReader {
 public:
  LayeredRecords(const RecordReader& base, const WriteLayer& layer) : base_(base), layer_(layer) {}

  std::optional<std::string_view> find_record(std::string_view key) const override {
    return layer_.find_record(base_, key);
  }

  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override {
    auto entry = layer_.find_lower_bound(std::max(prefix, first_key));
    const auto has_entry = [&] { return entry != layer_.entries.end() && entry->first.starts_with(prefix); };
    bool continues_scan = true;
    const auto visit_entry = [&] {
      const auto& [key, written] = *entry++;
      if (written.value) continues_scan = visitor(key, *written.value);
      return continues_scan;
    };
    base_.scan_records(prefix, first_key, [&](std::string_view key, std::string_view value) {
      while (has_entry() && entry->first < key) {
        if (!visit_entry()) return false;
      }
      if (has_entry() && entry->first == key) return visit_entry();
      return continues_scan = visitor(key, value);
    });
    while (continues_scan && has_entry()) visit_entry();
  }

 private:
  const RecordReader& base_;
  const WriteLayer& layer_;
};

}  // namespace clustermap::sandbox
