#pragma once

#include <utility>
#include <vector>

#include "gateway/http/exchange.h"

namespace clustermap::gateway {

// Runs one collection of metrics at a time. The requests that arrive during one share the next, so the rate of scrapes,
// which need no token, raises neither the queued work nor the time for which each holds its connection.
class SharedScrape {
 public:
  using Collector = std::function<void(std::function<void(Response)> on_done)>;

  void add_request(const ExchangePtr& exchange, const Collector& collect) {
    waiting_exchanges_.push_back(exchange);
    if (!is_collecting_) start_collection(collect);
  }

 private:
  void start_collection(const Collector& collect) {
    is_collecting_ = !waiting_exchanges_.empty();
    if (!is_collecting_) return;
    collect([this, collect, exchanges = std::exchange(waiting_exchanges_, {})](const Response& response) {
      for (const ExchangePtr& exchange : exchanges) exchange->send_response(response);
      start_collection(collect);
    });
  }

  std::vector<ExchangePtr> waiting_exchanges_;
  bool is_collecting_ = false;
};

}  // namespace clustermap::gateway
