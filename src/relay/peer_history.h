#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/peer_history.pb.h"
#include "replica_client/replica_client.h"

namespace clustermap::relay {

// Members may retain different numbers of epochs. This reads those that the own member has trimmed from the relay of
// another one, and answers such reads. It first asks all for their ranges, so that only one sends a page.
class PeerHistory {
 public:
  // Takes nullopt if no reachable member has answered with the first epoch of the query.
  using PageHandler = std::function<void(std::optional<pb::HistoryPage>)>;

  PeerHistory(net::EventLoop& loop, ReplicaClient& replica) : loop_(loop), replica_(replica) {}

  // No canary has checked the page.
  void read_page(const pb::HistoryQuery& query, PageHandler on_done);
  // Returns false if `message` is a RelayQuery.
  bool try_handle_message(const pb::RoutedMessage& message);

 private:
  struct Read {
    pb::HistoryQuery query;
    PageHandler on_done;
    std::set<MemberId> pending_member_ids;  // Empty once a member has been asked for the page.
    std::unique_ptr<net::Timer> timer;
  };

  void answer_query(const pb::RoutedMessage::Address& source, const pb::PeerHistoryMessage& message);
  void handle_page(const pb::RoutedMessage::Address& source, uint64_t query_id, pb::HistoryPage page);
  void finish_read(uint64_t query_id, std::optional<pb::HistoryPage> page);

  net::EventLoop& loop_;
  ReplicaClient& replica_;
  uint64_t next_query_id_ = 2;  // The range has an even id, and the page the next odd one.
  std::map<uint64_t, Read> reads_;
};

}  // namespace clustermap::relay
