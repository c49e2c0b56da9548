#pragma once

#include <deque>

#include "feed/publisher/upstream.h"
#include "net/connection.h"
#include "protocol/canary.pb.h"

namespace clustermap::relay {

// A relay's connection to the canary of its member. Reconnects indefinitely.
class CanaryLink {
 public:
  using VerdictHandler = std::function<void(const pb::CanaryEvent::Verdict&)>;

  CanaryLink(net::EventLoop& loop, std::filesystem::path socket_path, VerdictHandler on_verdict);

  // Has the canary check `page`, which answers `query`. If the query accepts quarantined records, the result lists
  // those that fail. Otherwise it ends before them, as if their epochs were not retained.
  void check_page(const pb::HistoryQuery& query, pb::HistoryPage page, feed::Upstream::HistoryHandler on_done);

 private:
  struct PendingPage {
    pb::HistoryQuery query;
    pb::HistoryPage page;
    feed::Upstream::HistoryHandler on_done;
  };

  void connect_to_canary();
  void handle_frame(std::string_view payload);

  net::EventLoop& loop_;
  std::filesystem::path socket_path_;
  VerdictHandler on_verdict_;
  net::ConnectionPtr connection_;
  net::Timer reconnect_timer_;
  std::deque<PendingPage> pending_pages_;
};

}  // namespace clustermap::relay
