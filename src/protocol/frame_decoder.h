#pragma once

#include "protocol/framing.h"

namespace clustermap {

// Splits a byte stream that arrives in arbitrary parts into frames. Only a frame that spans parts is copied, and the
// decoder holds no buffer between frames.
class FrameDecoder {
 public:
  explicit FrameDecoder(size_t max_payload_bytes) : max_payload_bytes_(max_payload_bytes) {}

  // Applies from the next frame on.
  void set_max_payload_bytes(size_t max_payload_bytes) { max_payload_bytes_ = max_payload_bytes; }
  bool has_partial_frame() const { return !buffer_.empty() && !is_buffer_delivered_; }

  // Consumes `input` up to the end of the next frame and returns its payload, which is valid until the next call and
  // while the bytes of `input` are. Returns nullopt once it has consumed all of `input`. Returns `frame_too_large`,
  // which is final, as soon as a header announces more than the limit.
  Result<std::optional<std::string_view>> take_frame(std::string_view& input);

 private:
  void fill_buffer(std::string_view& input, size_t target_size);

  size_t max_payload_bytes_;
  std::string buffer_;
  bool is_buffer_delivered_ = false;
};

}  // namespace clustermap
