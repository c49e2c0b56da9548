#include "etcd_connection.h"

#include <boost/endian/conversion.hpp>

#include "protocol/framing.h"

namespace clustermap::bench {
namespace {

// A compression flag and a big-endian size.
constexpr size_t kMessageHeaderBytes = 5;
// Exceeds the bytes of any run, so a subscriber never has to send a window update.
constexpr int32_t kWindowBytes = 1 << 30;

uint8_t* to_bytes(std::string_view text) { return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data())); }

nghttp2_nv make_header(std::string_view name, std::string_view value) {
  return {to_bytes(name), to_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

ssize_t check_http2(ssize_t result) {
  if (result < 0) throw std::runtime_error(nghttp2_strerror(static_cast<int>(result)));
  return result;
}

}  // namespace

EtcdConnection::EtcdConnection(int descriptor) : InputHandler(descriptor) {
  static const nghttp2_session_callbacks* const callbacks = create_callbacks();
  nghttp2_session* session = nullptr;
  check_http2(nghttp2_session_client_new(&session, callbacks, this));
  session_.reset(session);
  const nghttp2_settings_entry setting{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes};
  check_http2(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &setting, 1));
  check_http2(nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kWindowBytes));
  flush_output();
}

nghttp2_session_callbacks* EtcdConnection::create_callbacks() {
  static constexpr auto find_call = [](void* connection, int32_t stream_id) {
    auto& calls = static_cast<EtcdConnection*>(connection)->calls_;
    const auto entry = calls.find(stream_id);
    return entry == calls.end() ? nullptr : &entry->second;
  };
  nghttp2_session_callbacks* callbacks = nullptr;
  check_http2(nghttp2_session_callbacks_new(&callbacks));
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      callbacks, [](nghttp2_session*, uint8_t, int32_t stream_id, const uint8_t* data, size_t size, void* connection) {
        if (Call* call = find_call(connection, stream_id))
          call->input.append(reinterpret_cast<const char*>(data), size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_stream_close_callback(
      callbacks, [](nghttp2_session*, int32_t stream_id, uint32_t, void* connection) {
        if (Call* call = find_call(connection, stream_id)) call->is_closed = true;
        return 0;
      });
  return callbacks;
}

void EtcdConnection::put_value(std::string_view key, std::string_view value, std::function<void()> on_commit) {
  etcd::PutRequest request;
  request.set_key(std::string(key));
  request.set_value(std::string(value));
  start_call("/etcdserverpb.KV/Put", request,
             {[on_commit = std::move(on_commit)](std::string_view) { on_commit(); }, false});
}

void EtcdConnection::watch_key(std::string_view key, std::function<void(const etcd::WatchResponse&)> on_response) {
  etcd::WatchRequest request;
  request.mutable_create_request()->set_key(std::string(key));
  const auto on_message = [on_response = std::move(on_response)](std::string_view message) {
    thread_local etcd::WatchResponse response;
    if (!parse_message(message, response)) throw std::runtime_error("etcd sent a malformed WatchResponse");
    on_response(response);
  };
  start_call("/etcdserverpb.Watch/Watch", request, {on_message, true});
}

void EtcdConnection::start_call(std::string_view path, const google::protobuf::MessageLite& request, Call call) {
  call.output = std::string(kMessageHeaderBytes, 0) + request.SerializeAsString();
  boost::endian::store_big_u32(to_bytes(call.output) + 1, call.output.size() - kMessageHeaderBytes);
  const auto stream_id = static_cast<int32_t>(nghttp2_session_get_next_stream_id(session_.get()));
  const nghttp2_data_provider body{{.ptr = &calls_.emplace(stream_id, std::move(call)).first->second},
                                   [](nghttp2_session*, int32_t, uint8_t* buffer, size_t capacity, uint32_t* flags,
                                      nghttp2_data_source* source, void*) -> ssize_t {
                                     Call& pending = *static_cast<Call*>(source->ptr);
                                     if (pending.output.empty()) return NGHTTP2_ERR_DEFERRED;
                                     const size_t size = pending.output.copy(reinterpret_cast<char*>(buffer), capacity);
                                     if (pending.output.erase(0, size).empty() && !pending.is_streaming)
                                       *flags |= NGHTTP2_DATA_FLAG_EOF;
                                     return static_cast<ssize_t>(size);
                                   }};
  const std::array headers{make_header(":method", "POST"),
                           make_header(":scheme", "http"),
                           make_header(":path", path),
                           make_header(":authority", "localhost"),
                           make_header("content-type", "application/grpc"),
                           make_header("te", "trailers")};
  check_http2(nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body, nullptr));
  flush_output();
}

void EtcdConnection::handle_input(std::string_view bytes) {
  check_http2(nghttp2_session_mem_recv(session_.get(), to_bytes(bytes), bytes.size()));
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    entry = deliver_messages(entry->second) ? calls_.erase(entry) : std::next(entry);
  }
  flush_output();
}

bool EtcdConnection::deliver_messages(Call& call) {
  while (call.input.size() >= kMessageHeaderBytes) {
    const size_t size = boost::endian::load_big_u32(to_bytes(call.input) + 1);
    if (call.input.size() < kMessageHeaderBytes + size) break;
    call.on_message(std::string_view(call.input).substr(kMessageHeaderBytes, size));
    if (!call.is_streaming) return true;
    call.input.erase(0, kMessageHeaderBytes + size);
  }
  if (call.is_closed) throw std::runtime_error("etcd ended a call with an error");
  return false;
}

void EtcdConnection::flush_output() {
  std::string output;
  const uint8_t* data = nullptr;
  while (const ssize_t size = check_http2(nghttp2_session_mem_send(session_.get(), &data))) {
    output.append(reinterpret_cast<const char*>(data), size);
  }
  send_all(get_descriptor(), output);
}

}  // namespace clustermap::bench
