#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <vector>

#include "net/event_loop.h"

namespace clustermap::net {

// The writes that the connections of one event loop postpone until its current callback has returned, so that several
// frames share one system call. Private to this directory.
class PendingWrites final : public boost::asio::execution_context::service {
 public:
  static inline boost::asio::execution_context::id id;

  explicit PendingWrites(boost::asio::execution_context& context) : service(context) {}

  void add_write(const auto& executor, Callback write) {
    if (writes_.empty()) boost::asio::post(executor, [this] { start_writes(); });
    writes_.push_back(std::move(write));
  }

  // In the order of add_write(). A write must not call add_write().
  void start_writes() {
    for (const Callback& write : writes_) write();
    writes_.clear();
  }

 private:
  void shutdown() override { writes_.clear(); }

  std::vector<Callback> writes_;
};

}  // namespace clustermap::net
