#include "relay/peer_history.h"

#include "protocol/framing.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::relay {
namespace {

// The relay's other reads wait meanwhile.
constexpr std::chrono::seconds kRangeTimeout(1);
constexpr std::chrono::seconds kPageTimeout(3);

pb::PeerHistoryMessage make_query_message(uint64_t query_id, const pb::HistoryQuery& query) {
  pb::PeerHistoryMessage message;
  message.set_query_id(query_id);
  *message.mutable_query() = query;
  return message;
}

}  // namespace

void PeerHistory::read_page(const pb::HistoryQuery& query, PageHandler on_done) {
  std::set<MemberId> member_ids;
  for (const pb::ReplicaStatus::Member& member : replica_.get_status().members()) {
    if (member.reachable() && member.id() != replica_.get_status().member_id()) member_ids.insert(member.id());
  }
  if (member_ids.empty()) return on_done(std::nullopt);
  const uint64_t query_id = std::exchange(next_query_id_, next_query_id_ + 2);
  Read& read =
      reads_[query_id] = {query, std::move(on_done), std::move(member_ids), std::make_unique<net::Timer>(loop_)};
  read.timer->start_once(kRangeTimeout, [this, query_id] { finish_read(query_id, std::nullopt); });
  pb::PeerHistoryMessage message = make_query_message(query_id, query);
  message.mutable_query()->set_limit(0);
  replica_.send_routed_message(pb::RoutedMessage::ALL_MEMBERS, pb::ROLE_RELAY, message);
}

bool PeerHistory::try_handle_message(const pb::RoutedMessage& message) {
  if (message.role() == pb::ROLE_GATEWAY) {
    if (pb::GatewayMessage answer; parse_message(message.payload(), answer))
      handle_page(message.source(), answer.relay_answer().query_id(), {});
    return true;
  }
  pb::PeerHistoryMessage payload;
  if (!parse_message(message.payload(), payload)) return false;
  if (payload.has_query()) answer_query(message.source(), payload);
  if (payload.has_page()) handle_page(message.source(), payload.query_id(), std::move(*payload.mutable_page()));
  return payload.body_case() != pb::PeerHistoryMessage::BODY_NOT_SET;
}

void PeerHistory::answer_query(const pb::RoutedMessage::Address& source, const pb::PeerHistoryMessage& message) {
  if (source.member_id() == replica_.get_status().member_id()) return;
  pb::ReplicaRequest request;
  *request.mutable_get_epochs() = message.query();
  replica_.send_request(std::move(request), [this, source, query_id = message.query_id()](pb::ReplicaEvent& reply) {
    pb::PeerHistoryMessage answer;
    answer.set_query_id(query_id);
    *answer.mutable_page() = std::move(*reply.mutable_epochs());  // Empty after an error.
    replica_.send_routed_message(source, pb::ROLE_RELAY, answer);
  });
}

void PeerHistory::handle_page(const pb::RoutedMessage::Address& source, uint64_t query_id, pb::HistoryPage page) {
  const auto entry = reads_.find(query_id - query_id % 2);
  if (entry == reads_.end()) return;
  if (query_id != entry->first) {
    const bool has_epochs = !page.deltas().empty() || page.rewound_count() > 0;
    return finish_read(entry->first, has_epochs ? std::optional(std::move(page)) : std::nullopt);
  }
  Read& read = entry->second;
  if (read.pending_member_ids.erase(source.member_id()) == 0) return;
  if (page.oldest_epoch() <= read.query.first_epoch() && read.query.first_epoch() <= page.newest_epoch()) {
    read.pending_member_ids.clear();
    read.timer->start_once(kPageTimeout, [this, query_id] { finish_read(query_id, std::nullopt); });
    replica_.send_routed_message(source, pb::ROLE_RELAY, make_query_message(query_id + 1, read.query));
  } else if (read.pending_member_ids.empty()) {
    finish_read(query_id, std::nullopt);
  }
}

void PeerHistory::finish_read(uint64_t query_id, std::optional<pb::HistoryPage> page) {
  reads_.extract(query_id).mapped().on_done(std::move(page));
}

}  // namespace clustermap::relay
