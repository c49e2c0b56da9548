#include "protocol/frame_decoder.h"

#include <cstring>
#include <utility>

namespace clustermap {

Result<std::optional<std::string_view>> FrameDecoder::take_frame(std::string_view& input) {
  if (std::exchange(is_buffer_delivered_, false)) std::string().swap(buffer_);
  if (buffer_.empty()) {
    if (auto payload = clustermap::take_frame(input, max_payload_bytes_); !payload || *payload) return payload;
  }
  fill_buffer(input, kFrameHeaderBytes);
  if (buffer_.size() < kFrameHeaderBytes) return {std::nullopt};

  uint32_t payload_size = 0;
  std::memcpy(&payload_size, buffer_.data(), kFrameHeaderBytes);
  if (payload_size <= max_payload_bytes_) fill_buffer(input, kFrameHeaderBytes + payload_size);
  std::string_view frame = buffer_;
  auto payload = clustermap::take_frame(frame, max_payload_bytes_);
  is_buffer_delivered_ = payload && *payload;
  return payload;
}

void FrameDecoder::fill_buffer(std::string_view& input, size_t target_size) {
  if (buffer_.size() >= target_size) return;
  const std::string_view part = input.substr(0, target_size - buffer_.size());
  buffer_.reserve(target_size);
  buffer_.append(part);
  input.remove_prefix(part.size());
}

}  // namespace clustermap
