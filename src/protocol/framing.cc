#include "protocol/framing.h"

#include <fmt/core.h>

#include <cstring>

namespace clustermap {

void append_frame(std::string& output, const google::protobuf::MessageLite& message) {
  const auto payload_size = static_cast<uint32_t>(message.ByteSizeLong());
  output.append(reinterpret_cast<const char*>(&payload_size), kFrameHeaderBytes);
  const size_t payload_offset = output.size();
  output.resize(payload_offset + payload_size);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data() + payload_offset));
}

Result<std::optional<std::string_view>> take_frame(std::string_view& input, size_t max_payload_bytes) {
  if (input.size() < kFrameHeaderBytes) return {std::nullopt};
  uint32_t payload_size = 0;
  std::memcpy(&payload_size, input.data(), kFrameHeaderBytes);
  if (payload_size > max_payload_bytes) {
    return Error{ErrorCode::kFrameTooLarge,
                 fmt::format("frame of {} bytes exceeds the limit of {}", payload_size, max_payload_bytes)};
  }
  if (input.size() - kFrameHeaderBytes < payload_size) return {std::nullopt};
  const std::string_view payload = input.substr(kFrameHeaderBytes, payload_size);
  input.remove_prefix(kFrameHeaderBytes + payload_size);
  return {payload};
}

}  // namespace clustermap
