#include "gateway/background_renderer.h"

#include <fmt/format.h>

#include "gateway/responses.h"

namespace clustermap::gateway {
namespace {

constexpr size_t kMaxQueuedResponses = 128;

}  // namespace

BackgroundRenderer::BackgroundRenderer(net::EventLoop& main_loop)
    : main_loop_(main_loop), thread_([this] { background_loop_.run(); }) {}

BackgroundRenderer::~BackgroundRenderer() {
  background_loop_.post([this] { background_loop_.stop(); });
  thread_.join();
}

void BackgroundRenderer::send_response(const ExchangePtr& exchange, std::function<Response()> render) {
  if (queued_count_ == kMaxQueuedResponses) {
    return send_error(*exchange,
                      {429, {"overloaded", fmt::format("{} history reads are already queued", queued_count_)}});
  }
  ++queued_count_;
  background_loop_.post([this, exchange, render = std::move(render)] {
    main_loop_.post([this, exchange, response = render()]() mutable {
      --queued_count_;
      exchange->send_response(std::move(response));
    });
  });
}

}  // namespace clustermap::gateway
