#pragma once

#include <string>
#include <string_view>

#include "os/descriptors.h"
#include "protocol/frame_decoder.h"
#include "protocol/worker.pb.h"

namespace clustermap::sandbox {

// Reads WorkerRequest frames from a blocking socket, many per system call.
class RequestReader {
 public:
  explicit RequestReader(int descriptor) : descriptor_(descriptor) {}

  // True if read_request() will not block.
  bool has_request();
  // The result is valid until the next call. Exits the process when the owner closes the socket.
  const pb::WorkerRequest& read_request();
  std::vector<UniqueDescriptor> take_descriptors(size_t count) { return received_descriptors_.take_descriptors(count); }

 private:
  void fill_buffer();

  int descriptor_;
  DescriptorQueue received_descriptors_;
  std::string buffer_;
  std::string_view unread_;  // Within `buffer_`.
  FrameDecoder decoder_{kMaxFrameBytes};
  std::optional<std::string_view> next_payload_;
  pb::WorkerRequest request_;
};

}  // namespace clustermap::sandbox
