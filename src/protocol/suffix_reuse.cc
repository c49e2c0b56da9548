#include "protocol/suffix_reuse.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/framing.h"

namespace clustermap {

size_t omit_reused_suffixes(pb::RelayEvent& event, const RecordSet& parent_records) {
  size_t omitted_bytes = 0;
  for (pb::Write& write : *event.mutable_delta()->mutable_writes()) {
    const std::string_view value = write.value();
    const std::string_view previous = parent_records.find_record(write.key()).value_or("");
    const auto size = static_cast<uint32_t>(
        std::mismatch(value.rbegin(), value.rend(), previous.rbegin(), previous.rend()).first - value.rbegin());
    if (size > 0) write.mutable_value()->resize(value.size() - size);
    event.add_reused_suffix_sizes(size);
    omitted_bytes += size;
  }
  return omitted_bytes;
}

Status restore_reused_suffixes(pb::RelayEvent& event, const RecordSet& parent_records) {
  const auto& sizes = event.reused_suffix_sizes();
  if (sizes.empty()) return {};
  auto& writes = *event.mutable_delta()->mutable_writes();
  if (sizes.size() != writes.size()) {
    return Error{ErrorCode::kMalformed,
                 fmt::format("a delta has {} writes and {} reused_suffix_sizes", writes.size(), sizes.size())};
  }
  // A short frame could otherwise repeat a large record without bound.
  size_t restored_bytes = 0;
  for (int index = 0; index < sizes.size(); ++index) {
    if (sizes[index] == 0) continue;
    const std::string_view previous = parent_records.find_record(writes[index].key()).value_or("");
    restored_bytes += sizes[index];
    if (!writes[index].has_value() || sizes[index] > previous.size() || restored_bytes > kMaxFrameBytes) {
      return Error{ErrorCode::kMalformed, fmt::format("write {} cannot reuse {} bytes of a value of {} bytes", index,
                                                      sizes[index], previous.size())};
    }
    writes[index].mutable_value()->append(previous.substr(previous.size() - sizes[index]));
  }
  event.clear_reused_suffix_sizes();
  return {};
}

}  // namespace clustermap
