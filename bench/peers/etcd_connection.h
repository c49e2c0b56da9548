#pragma once

#include <nghttp2/nghttp2.h>

#include <functional>
#include <map>
#include <memory>

#include "etcd.pb.h"
#include "sockets.h"

namespace clustermap::bench {

// A gRPC connection to one etcd member, without TLS or threads. A call that fails throws std::runtime_error.
class EtcdConnection final : public InputHandler {
 public:
  explicit EtcdConnection(int descriptor);

  void put_value(std::string_view key, std::string_view value, std::function<void()> on_commit);
  void watch_key(std::string_view key, std::function<void(const etcd::WatchResponse&)> on_response);
  void handle_input(std::string_view bytes) override;

 private:
  struct Call {
    std::function<void(std::string_view)> on_message;
    bool is_streaming;
    std::string output{};
    std::string input{};
    bool is_closed = false;
  };

  static nghttp2_session_callbacks* create_callbacks();
  void start_call(std::string_view path, const google::protobuf::MessageLite& request, Call call);
  // Returns true if the call is complete.
  static bool deliver_messages(Call& call);
  void flush_output();

  std::map<int32_t, Call> calls_;  // By stream id.
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_{nullptr, nghttp2_session_del};
};

}  // namespace clustermap::bench
