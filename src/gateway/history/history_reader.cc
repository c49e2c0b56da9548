#include "gateway/history/history_reader.h"

#include "gateway/responses.h"

namespace clustermap::gateway {

void HistoryReader::serve_read(const ExchangePtr& exchange, std::optional<pb::ReplicaRequest> request, Renderer render,
                               FollowUp add_reply) {
  const auto [queue, is_new] = queues_.try_emplace(exchange->caller.principal);
  queue->second.push_back({exchange, std::move(request), std::move(render), std::move(add_reply)});
  if (is_new) start_read(queue);
}

void HistoryReader::start_read(Queues::iterator queue) {
  Read& read = queue->second.front();
  const auto handle_reply = [this, queue, &read](pb::ReplicaEvent& reply) {
    if (reply.has_error()) return finish_read(queue, make_error_response(*read.exchange, 503, reply.error()));
    if (read.add_reply) {
      read.request = read.add_reply(read.result, reply);
      if (read.request) return start_read(queue);
      reply = std::move(read.result);
    }
    background_.run_task(std::bind_front(std::move(read.render), std::move(reply)),
                         std::bind_front(&HistoryReader::finish_read, this, queue));
  };
  if (read.request) return replica_.send_request(std::move(*read.request), handle_reply);
  pb::ReplicaEvent empty_reply;
  handle_reply(empty_reply);
}

void HistoryReader::finish_read(Queues::iterator queue, Response response) {
  queue->second.front().exchange->send_response(std::move(response));
  queue->second.pop_front();
  if (!queue->second.empty()) return start_read(queue);
  queues_.erase(queue);
}

void HistoryReader::send_lookup(const std::string& principal, pb::ReplicaRequest request,
                                ReplicaClient::ReplyHandler on_reply) {
  const auto [queue, is_new] = lookup_queues_.try_emplace(principal);
  queue->second.push_back({std::move(request), std::move(on_reply)});
  if (is_new) start_lookup(queue);
}

void HistoryReader::start_lookup(LookupQueues::iterator queue) {
  replica_.send_request(std::move(queue->second.front().request), [this, queue](pb::ReplicaEvent& reply) {
    queue->second.front().on_reply(reply);
    queue->second.pop_front();
    if (!queue->second.empty()) return start_lookup(queue);
    lookup_queues_.erase(queue);
  });
}

}  // namespace clustermap::gateway
