#pragma once

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/post.hpp>
#include <deque>

#include "os/descriptors.h"

namespace clustermap::net {

// An Asio stream on a Unix socket that also carries descriptors. Private to this directory.
class DescriptorSocket {
 public:
  using Socket = boost::asio::local::stream_protocol::socket;
  using executor_type = Socket::executor_type;

  // Unless `accepts_descriptors`, the kernel closes those that arrive.
  DescriptorSocket(Socket socket, bool accepts_descriptors)
      : socket_(std::move(socket)), accepts_descriptors_(accepts_descriptors) {}

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& lowest_layer() { return socket_; }

  // They leave before any byte that is written after this call, or with the first one.
  void queue_descriptors(std::span<const int> descriptors) {
    std::vector<UniqueDescriptor> duplicates;
    for (const int descriptor : descriptors) duplicates.push_back(duplicate_descriptor(descriptor));
    unsent_groups_.push_back(std::move(duplicates));
  }
  DescriptorQueue& get_received_descriptors() { return received_descriptors_; }

  void async_read_some(boost::asio::mutable_buffer buffer, auto handler) {
    if (!accepts_descriptors_) return socket_.async_read_some(buffer, std::move(handler));
    run_when_ready(Socket::wait_read, std::move(handler), [this, buffer] {
      return received_descriptors_.receive_bytes(socket_.native_handle(),
                                                 {static_cast<char*>(buffer.data()), buffer.size()}, MSG_DONTWAIT);
    });
  }

  void async_write_some(boost::asio::const_buffer buffer, auto handler) {
    if (unsent_groups_.empty()) return socket_.async_write_some(buffer, std::move(handler));
    const auto transfer = [this, buffer] {
      // Each group needs a byte of its own.
      const std::string_view bytes(static_cast<const char*>(buffer.data()),
                                   unsent_groups_.size() > 1 ? 1 : buffer.size());
      const ssize_t size = send_bytes(socket_.native_handle(), bytes, get_numbers(unsent_groups_.front()));
      if (size > 0) {
        unsent_groups_.pop_front();
      } else if (errno != EAGAIN) {
        shutdown(socket_.native_handle(), SHUT_RDWR);
      }
      return size;
    };
    // After one wait for writability, Asio keeps EPOLLOUT registered, and each read by the peer wakes this thread.
    boost::asio::post(get_executor(), [this, handler = std::move(handler), transfer]() mutable {
      try_transfer(Socket::wait_write, std::move(handler), transfer);
    });
  }

 private:
  // `handler` keeps this object alive. `transfer` returns as read(2) does.
  template <typename Handler, typename Transfer>
  void run_when_ready(Socket::wait_type type, Handler handler, Transfer transfer) {
    socket_.async_wait(type,
                       [this, type, handler = std::move(handler), transfer](boost::system::error_code error) mutable {
                         if (error) return handler(error, size_t{0});
                         try_transfer(type, std::move(handler), transfer);
                       });
  }

  template <typename Handler, typename Transfer>
  void try_transfer(Socket::wait_type type, Handler handler, Transfer transfer) {
    const ssize_t size = transfer();
    if (size > 0) return handler(boost::system::error_code(), static_cast<size_t>(size));
    if (size < 0 && errno == EAGAIN) return run_when_ready(type, std::move(handler), transfer);
    handler(size == 0 ? boost::asio::error::eof : boost::system::error_code(errno, boost::system::system_category()),
            size_t{0});
  }

  Socket socket_;
  bool accepts_descriptors_;
  std::deque<std::vector<UniqueDescriptor>> unsent_groups_;
  DescriptorQueue received_descriptors_;
};

}  // namespace clustermap::net
