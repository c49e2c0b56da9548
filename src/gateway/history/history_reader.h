#pragma once

#include <deque>

#include "gateway/http/exchange.h"
#include "net/background_thread.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Serves reads of epochs, results and faults, which can be megabytes each. A principal has one in progress at a time,
// which bounds its load on the replica and the memory of its replies.
class HistoryReader {
 public:
  // Runs on the background thread, so it must use only what it owns.
  using Renderer = std::function<Response(const pb::ReplicaEvent& reply)>;
  // Adds `reply` to `result`, which is empty at first. Returns a further request if `Renderer` needs one.
  using FollowUp = std::function<std::optional<pb::ReplicaRequest>(pb::ReplicaEvent& result, pb::ReplicaEvent& reply)>;

  HistoryReader(ReplicaClient& replica, net::BackgroundThread& background)
      : replica_(replica), background_(background) {}

  // Sends `request` to the replica and responds with what `render` makes of the reply. Without a request, the reply is
  // empty. With `add_reply`, `render` gets its result.
  void serve_read(const ExchangePtr& exchange, std::optional<pb::ReplicaRequest> request, Renderer render,
                  FollowUp add_reply = {});
  // Sends a request for one result to the replica. A principal has one of these in progress too, beside its read, so
  // that the retry of a command does not wait for its watches.
  void send_lookup(const std::string& principal, pb::ReplicaRequest request, ReplicaClient::ReplyHandler on_reply);

 private:
  struct Lookup {
    pb::ReplicaRequest request;
    ReplicaClient::ReplyHandler on_reply;
  };
  using LookupQueues = std::map<std::string, std::deque<Lookup>>;
  struct Read {
    ExchangePtr exchange;
    std::optional<pb::ReplicaRequest> request;
    Renderer render;
    FollowUp add_reply;
    pb::ReplicaEvent result{};
  };
  using Queues = std::map<std::string, std::deque<Read>>;

  void start_read(Queues::iterator queue);
  void finish_read(Queues::iterator queue, Response response);
  void start_lookup(LookupQueues::iterator queue);

  ReplicaClient& replica_;
  net::BackgroundThread& background_;
  Queues queues_;               // By principal. The first read of each queue is in progress.
  LookupQueues lookup_queues_;  // Likewise.
};

}  // namespace clustermap::gateway
