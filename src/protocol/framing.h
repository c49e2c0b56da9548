#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

// A frame is a little-endian uint32 size followed by that many bytes of payload.
namespace clustermap {

inline constexpr size_t kFrameHeaderBytes = 4;
// The limit between clustermap's own processes. Every encoder stays below it.
inline constexpr size_t kMaxFrameBytes = 64 << 20;

void append_frame(std::string& output, const google::protobuf::MessageLite& message);

// Removes the first frame from `input` and returns its payload, or nullopt if the frame is incomplete.
// Returns `frame_too_large` as soon as the header announces more than `max_payload_bytes`.
Result<std::optional<std::string_view>> take_frame(std::string_view& input, size_t max_payload_bytes = kMaxFrameBytes);

[[nodiscard]] inline bool parse_message(std::string_view payload, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
}

}  // namespace clustermap
