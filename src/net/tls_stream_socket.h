#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <functional>
#include <utility>

#include "net/tls_socket.h"

namespace clustermap::net {

// An Asio stream on a TlsSocket. Asio's own TLS stream moves one record of 16 KiB per iteration of the event loop, so a
// busy loop would fall behind instead of handling larger batches. Private to this directory.
// Each handler keeps this object alive.
class TlsStreamSocket {
 public:
  using Watcher = boost::asio::posix::stream_descriptor;
  using executor_type = Watcher::executor_type;
  using ErrorHandler = std::function<void(const std::string& reason)>;

  explicit TlsStreamSocket(boost::asio::io_context& io_context) : watcher_(io_context) {}
  TlsStreamSocket(TlsStreamSocket&&) = default;
  ~TlsStreamSocket() { watcher_.release(); }

  executor_type get_executor() { return watcher_.get_executor(); }
  TlsStreamSocket& lowest_layer() { return *this; }
  const PeerIdentity& get_peer() const { return socket_->get_peer(); }

  // `on_error` gets the cause of a failed read or handshake, before that operation's handler is called.
  void async_handshake(std::unique_ptr<TlsSocket> socket, ErrorHandler on_error, auto handler) {
    socket_ = std::move(socket);
    on_error_ = std::move(on_error);
    watcher_.assign(socket_->get_descriptor());
    std::ignore = socket_->flush_output();  // The read reports a broken socket.
    read_until([this] { return socket_->is_established(); }, std::move(handler));
  }

  // Yields 0 bytes if only part of a record has arrived. On a slow link, a whole one takes longer than an election
  // timeout.
  void async_read_some(boost::asio::mutable_buffer buffer, auto handler) {
    read_until([this, has_waited = false]() mutable { return std::exchange(has_waited, true) || !plaintext_.empty(); },
               [this, buffer, handler = std::move(handler)](boost::system::error_code error) mutable {
                 const size_t size = plaintext_.copy(static_cast<char*>(buffer.data()), buffer.size());
                 plaintext_.erase(0, size);
                 handler(error, size);
               });
  }

  void async_write_some(boost::asio::const_buffer buffer, auto handler) {
    const std::string_view bytes(static_cast<const char*>(buffer.data()), buffer.size());
    finish_write(socket_->write_bytes(bytes), bytes.size(), std::move(handler));
  }

  boost::system::error_code close(boost::system::error_code) {
    watcher_.release();
    socket_.reset();
    return {};
  }

 private:
  // After a read that yields this much, more has probably arrived.
  static constexpr size_t kFullReadBytes = 48 << 10;
  static inline const boost::system::error_code kAborted = boost::asio::error::operation_aborted;

  template <typename Predicate, typename Handler>
  void read_until(Predicate is_done, Handler handler) {
    if (is_done()) {
      return boost::asio::post(get_executor(), std::bind_front(std::move(handler), boost::system::error_code()));
    }
    watcher_.async_wait(Watcher::wait_read,
                        [this, is_done, handler = std::move(handler)](boost::system::error_code error) mutable {
                          if (error || !socket_) return handler(kAborted);
                          if (const Status status = socket_->read_available(plaintext_); !status) {
                            on_error_(status.error().message);
                            return handler(kAborted);
                          }
                          // The socket stays readable after an error, so the next read reports it.
                          if (plaintext_.size() >= kFullReadBytes) std::ignore = socket_->read_available(plaintext_);
                          if (is_done()) return handler(error);
                          read_until(is_done, std::move(handler));
                        });
  }

  template <typename Handler>
  void finish_write(const Status& status, size_t size, Handler handler) {
    if (!status || !socket_->needs_flush()) {
      const auto error = status ? boost::system::error_code() : kAborted;
      return boost::asio::post(get_executor(), [this, error, size, handler = std::move(handler)]() mutable {
        handler(socket_ ? error : kAborted, size);
      });
    }
    watcher_.async_wait(Watcher::wait_write,
                        [this, size, handler = std::move(handler)](boost::system::error_code error) mutable {
                          if (error || !socket_) return handler(kAborted, 0);
                          finish_write(socket_->flush_output(), size, std::move(handler));
                        });
  }

  std::unique_ptr<TlsSocket> socket_;  // Null before the handshake and after close().
  Watcher watcher_;                    // Does not own the descriptor.
  ErrorHandler on_error_;
  std::string plaintext_;
};

}  // namespace clustermap::net
