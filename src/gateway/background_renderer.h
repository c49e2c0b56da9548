#pragma once

#include <thread>

#include "gateway/exchange.h"
#include "net/event_loop.h"

namespace clustermap::gateway {

// Builds large responses on a second thread, so that they delay no command.
class BackgroundRenderer {
 public:
  explicit BackgroundRenderer(net::EventLoop& main_loop);
  ~BackgroundRenderer();

  // `render` must use only what it owns. If too many responses are queued, the response is `overloaded`.
  void send_response(const ExchangePtr& exchange, std::function<Response()> render);

 private:
  net::EventLoop& main_loop_;
  net::EventLoop background_loop_;
  std::thread thread_;
  size_t queued_count_ = 0;
};

}  // namespace clustermap::gateway
