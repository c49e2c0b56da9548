#include "sandbox/request_reader.h"

#include <poll.h>
#include <unistd.h>

#include <stdexcept>
#include <utility>

namespace clustermap::sandbox {
namespace {

constexpr size_t kReadBytes = 128 << 10;

}  // namespace

bool RequestReader::has_request() {
  if (next_payload_) return true;
  const auto payload = decoder_.take_frame(unread_);
  if (!payload) throw std::runtime_error(payload.error().message);
  next_payload_ = *payload;
  return next_payload_.has_value();
}

const pb::WorkerRequest& RequestReader::read_request() {
  while (!has_request()) fill_buffer();
  if (!parse_message(*std::exchange(next_payload_, std::nullopt), request_)) {
    throw std::runtime_error("malformed WorkerRequest");
  }
  return request_;
}

void RequestReader::fill_buffer() {
  buffer_.resize(kReadBytes);
  // A blocked recvmsg would also be woken, at the owner's expense, whenever the owner reads a result.
  pollfd input{.fd = descriptor_, .events = POLLIN};
  ppoll(&input, 1, nullptr, nullptr);
  const ssize_t size = received_descriptors_.receive_bytes(descriptor_, buffer_);
  if (size <= 0) _exit(0);
  unread_ = {buffer_.data(), static_cast<size_t>(size)};
}

}  // namespace clustermap::sandbox
