#include "sandbox/request_reader.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <stdexcept>

#include "protocol/framing.h"

namespace clustermap::sandbox {
namespace {

constexpr size_t kMinReadBytes = 64 << 10;

}  // namespace

bool RequestReader::has_request() const {
  std::string_view input = unread_;
  const auto payload = take_frame(input);
  if (!payload) throw std::runtime_error(payload.error().message);
  return payload->has_value();
}

const pb::WorkerRequest& RequestReader::read_request() {
  while (!has_request()) fill_buffer();
  if (!parse_message(**take_frame(unread_), request_)) throw std::runtime_error("malformed WorkerRequest");
  return request_;
}

void RequestReader::fill_buffer() {
  const size_t unread_size = unread_.size();
  if (unread_.data() != buffer_.data()) std::copy(unread_.begin(), unread_.end(), buffer_.begin());
  buffer_.resize(std::max(buffer_.size(), unread_size + kMinReadBytes));
  const ssize_t size =
      TEMP_FAILURE_RETRY(read(descriptor_, buffer_.data() + unread_size, buffer_.size() - unread_size));
  if (size <= 0) _exit(0);
  unread_ = {buffer_.data(), unread_size + size};
}

}  // namespace clustermap::sandbox
