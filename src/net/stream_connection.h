#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "net/connection.h"
#include "net/pending_writes.h"
#include "protocol/frame_decoder.h"

// The parts of Connection and Listener that Unix and TLS streams share. Private to this directory.
namespace clustermap::net {

// Pending Asio operations keep the stream alive after its Connection is destroyed.
template <typename Socket>
class FrameStream : public std::enable_shared_from_this<FrameStream<Socket>> {
 public:
  explicit FrameStream(Socket socket) : socket_(std::move(socket)) {}
  virtual ~FrameStream() = default;

  void start_stream(Connection::Handlers handlers) {
    handlers_ = std::move(handlers);
    post_step([this] { open_socket(); });
  }

  void send_message(const google::protobuf::MessageLite& message) {
    if (is_closed_) return;
    append_frame(queued_output_, message);
    if (!std::exchange(is_writer_idle_, false)) return;
    pending_writes_.add_write(socket_.get_executor(), [self = this->shared_from_this()] {
      if (!self->is_closed_) self->write_output();
    });
  }

  void close_stream() noexcept {
    is_closed_ = true;
    cancel_opening();
    boost::system::error_code error;
    error = socket_.lowest_layer().close(error);
  }

  virtual void send_descriptors(std::span<const int>) {
    throw std::logic_error("only a Unix socket passes descriptors");
  }
  virtual std::vector<UniqueDescriptor> take_descriptors(size_t) { return {}; }

  size_t get_queued_bytes() const { return queued_output_.size() + active_output_.size(); }
  const PeerIdentity& get_peer() const { return peer_; }
  FrameDecoder& get_decoder() { return decoder_; }

 protected:
  // Leads to a call of finish_opening() or fail_stream().
  virtual void open_socket() = 0;
  virtual void cancel_opening() noexcept {}

  Socket& get_socket() { return socket_; }

  // Returns an Asio completion handler that passes the operation's results to `step` if the stream is still usable.
  auto make_handler(auto step) {
    return [self = this->shared_from_this(), step](boost::system::error_code error, const auto&... results) {
      if (error) self->fail_stream(error.message());
      if (!self->is_closed_) step(results...);
    };
  }

  void finish_opening(PeerIdentity peer) {
    peer_ = std::move(peer);
    input_.resize(kReadBufferBytes);
    write_output();
    read_input();
    handlers_.on_open();
  }

  void fail_stream(const std::string& reason) {
    if (is_closed_) return;
    close_stream();
    handlers_.on_close(reason);
  }

 private:
  static constexpr size_t kReadBufferBytes = 128 << 10;
  static constexpr size_t kMaxWriteBytes = 256 << 10;  // In one iteration of the event loop.

  void post_step(auto step) {
    boost::asio::post(socket_.get_executor(), [handler = make_handler(step)] { handler({}); });
  }

  void write_output() {
    active_output_.clear();
    if (active_output_.capacity() > kReadBufferBytes) active_output_.shrink_to_fit();
    active_output_.swap(queued_output_);
    is_writer_idle_ = active_output_.empty();
    if (is_writer_idle_) return;
    // The pending read reports a broken socket, after it has delivered the frames that arrived before the break.
    boost::asio::async_write(
        socket_, boost::asio::buffer(active_output_),
        [](boost::system::error_code error, size_t) { return error ? 0 : kMaxWriteBytes; },
        [self = this->shared_from_this()](boost::system::error_code error, size_t) {
          if (!error && !self->is_closed_) self->write_output();
        });
  }

  void read_input() {
    socket_.async_read_some(boost::asio::buffer(input_),
                            make_handler([this](size_t size) { deliver_frames({input_.data(), size}); }));
  }

  void deliver_frames(std::string_view input) {
    const bool is_partial_record = input.empty();
    while (true) {
      const auto frame = decoder_.take_frame(input);
      if (!frame) return fail_stream(frame.error().message);
      if (!*frame) break;
      handlers_.on_frame(**frame);
      if (is_closed_) return;
    }
    read_input();
    if (is_partial_record || decoder_.has_partial_frame()) handlers_.on_partial_frame();
  }

  Socket socket_;
  PendingWrites& pending_writes_ = boost::asio::use_service<PendingWrites>(
      boost::asio::query(socket_.get_executor(), boost::asio::execution::context));
  Connection::Handlers handlers_;
  PeerIdentity peer_;
  std::vector<char> input_;  // Empty until the peer is authenticated.
  FrameDecoder decoder_{kMaxFrameBytes};
  std::string queued_output_;
  std::string active_output_;
  bool is_writer_idle_ = false;
  bool is_closed_ = false;
};

template <typename Stream>
class StreamConnection final : public Connection {
 public:
  template <typename... Arguments>
  explicit StreamConnection(std::in_place_t, Arguments&&... arguments)
      : stream_(std::make_shared<Stream>(std::forward<Arguments>(arguments)...)) {}
  ~StreamConnection() override { stream_->close_stream(); }

  void start(Handlers handlers) override { stream_->start_stream(std::move(handlers)); }
  void send_message(const google::protobuf::MessageLite& message) override { stream_->send_message(message); }
  size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  void send_descriptors(std::span<const int> descriptors) override { stream_->send_descriptors(descriptors); }
  std::vector<UniqueDescriptor> take_descriptors(size_t count) override { return stream_->take_descriptors(count); }
  void set_max_frame_bytes(size_t size) override { stream_->get_decoder().set_max_payload_bytes(size); }
  const PeerIdentity& get_peer() const override { return stream_->get_peer(); }

 private:
  std::shared_ptr<Stream> stream_;
};

// Takes ownership of the non-blocking listening socket `descriptor` and passes each accepted socket to `handler`.
std::unique_ptr<Listener> make_listener(EventLoop& loop, int descriptor, std::function<void(int)> handler);

}  // namespace clustermap::net
