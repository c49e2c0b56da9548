#include "replica/server/role_service.h"

#include <spdlog/spdlog.h>

#include "protocol/framing.h"
#include "protocol/quarantine.h"
#include "replica/key_denial.h"

namespace clustermap::replica {
namespace {

using Request = pb::ReplicaRequest;

// Each relay has one or two at a time.
constexpr size_t kMaxQueuedRelayReads = 4096;
// A consumer that falls further behind is disconnected, and catches up from the history when it returns.
constexpr size_t kMaxBacklogBytes = 64 << 20;
constexpr size_t kMaxQueuedBytesForOptionalEvents = 8 << 20;
constexpr std::chrono::microseconds kCatchUpStepInterval{200};
constexpr std::chrono::milliseconds kBlockedFeedInterval{2};

Status check_permission(pb::ProcessRole role, const Request& request) {
  const auto is_repair = [role](const pb::Command& command) {
    return command.kind() == pb::Command::REPAIR && !(role == pb::ROLE_GATEWAY && writes_only_revocations(command));
  };
  if (role != pb::ROLE_ADMIN && (request.has_backup() || std::ranges::any_of(request.submit().commands(), is_repair))) {
    return Error{ErrorCode::kForbidden, "repair and backup need the role ADMIN on the local socket"};
  }
  if (role == pb::ROLE_RELAY &&
      (request.has_submit() || request.has_get_result() || request.has_list_results() ||
       request.has_overruled_subscriber() || request.has_ends_listening() || request.has_oldest_needed_epoch() ||
       (request.subscribe().sections() & ~kPublishedSections) != 0)) {
    return Error{ErrorCode::kForbidden, "a relay may only read the published sections and route messages"};
  }
  return {};
}

pb::ReplicaEvent make_error_event(pb::CommandError error) {
  pb::ReplicaEvent event;
  *event.mutable_error() = std::move(error);
  return event;
}

void send_optional_event(const Channel& channel, const pb::ReplicaEvent& event) {
  if (channel.connection->get_queued_bytes() < kMaxQueuedBytesForOptionalEvents)
    channel.connection->send_message(event);
}

pb::ReplicaEvent make_status_event(pb::ReplicaStatus status) {
  pb::ReplicaEvent event;
  *event.mutable_status() = std::move(status);
  return event;
}

// Omits the commands after `last_index`.
pb::ReplicaEvent::Results list_results(const store::History& history, Request::ListResults query,
                                       CommandIndex last_index, store::TimestampIndex& timestamp_index) {
  if (query.descending() && (query.first_command_index() == 0 || query.first_command_index() > last_index))
    query.set_first_command_index(last_index);
  pb::ReplicaEvent::Results page = query.has_min_timestamp_ms()
                                       ? timestamp_index.find_first_result(history, query.min_timestamp_ms())
                                       : history.list_results(query);
  auto& results = *page.mutable_results();
  while (!results.empty() && results.rbegin()->command_index() > last_index) results.RemoveLast();
  if (page.next_command_index() > last_index) page.clear_next_command_index();
  return page;
}

HistoryThread::Reply make_history_reply(MemberId member_id, EpochNumber newest_epoch, CommandIndex last_index,
                                        bool has_unfinished_removal, const Request& request,
                                        const std::shared_ptr<const store::RecoveredEpochs>& recovered_epochs,
                                        store::TimestampIndex& timestamp_index, const store::History& history) {
  pb::ReplicaEvent event;
  if (history.needs_missing_rows(request)) {
    event = make_error_event(make_error(
        ErrorCode::kRecovering, fmt::format("member {} is still downloading its history from its peers", member_id)));
  } else if (request.has_get_epochs()) {
    auto reply = std::make_shared<pb::EncodedEpochsEvent>();
    reply->set_tag(request.tag());
    *reply->mutable_epochs() =
        read_epoch_page(history.make_extended_view(recovered_epochs.get()), request.get_epochs(), newest_epoch);
    return reply;
  } else if (request.has_list_results()) {
    *event.mutable_results() = list_results(history, request.list_results(), last_index, timestamp_index);
  } else if (request.has_get_result()) {
    pb::ReplicaEvent::Results& results = *event.mutable_results();
    const std::string key =
        store::make_request_key(request.get_result().principal(), request.get_result().request_id());
    if (auto result = history.find_result(key)) *results.add_results() = std::move(*result);
    if (has_unfinished_removal && std::ranges::any_of(results.results(), is_applied_removal)) {
      event = make_error_event(make_error(ErrorCode::kUnavailable,
                                          "a removal is in the log, but a quorum may still need the removed member"));
    }
  } else {
    event = make_error_event(make_error(ErrorCode::kUnsupportedRequest, "the ReplicaRequest has no known body"));
  }
  event.set_tag(request.tag());
  return std::make_shared<pb::ReplicaEvent>(std::move(event));
}

}  // namespace

RoleService::RoleService(net::EventLoop& loop, MemberId member_id, Node& node, PeerNetwork& peers,
                         net::Callback on_node_input, net::Callback on_barrier_passed)
    : member_id_(member_id),
      node_(node),
      peers_(peers),
      on_node_input_(std::move(on_node_input)),
      on_barrier_passed_(std::move(on_barrier_passed)),
      // A message for a connection of an earlier process must reach nobody.
      last_role_connection_id_(SessionId{std::random_device()()} << 20),
      feed_timer_(loop),
      relay_reads_(loop),
      relay_history_thread_(loop, node.get_store().get_history()),
      history_thread_(loop, node.get_store().get_history()) {}

void RoleService::adopt_channel(pb::ProcessRole role, std::unique_ptr<Channel> channel, pb::ReplicaStatus status) {
  const SessionId id = ++last_role_connection_id_;
  channel->on_frame = [this, id](std::string_view payload) { handle_frame(id, payload); };
  channel->on_close = [this, id] { role_connections_.erase(id); };
  status_event_ = make_status_event(std::move(status));
  send_status(role_connections_.emplace(id, RoleConnection{role, std::move(channel), std::nullopt}).first->second);
}

void RoleService::handle_frame(SessionId id, std::string_view payload) {
  RoleConnection& role_connection = role_connections_.at(id);
  Request request;
  if (!parse_message(payload, request) || role_connection.channel->connection->get_queued_bytes() > kMaxBacklogBytes) {
    spdlog::warn("role_disconnected role={} reason=it sent a malformed request or reads no replies",
                 pb::ProcessRole_Name(role_connection.role));
    role_connections_.erase(id);
  } else if (const Status status = check_permission(role_connection.role, request); !status) {
    send_reply(id, request.tag(), make_error_event(make_error(status.error().code, status.error().message)));
  } else {
    handle_request(id, role_connection, request);
  }
}

void RoleService::handle_request(SessionId id, RoleConnection& role_connection, Request& request) {
  const uint64_t tag = request.tag();
  switch (request.body_case()) {
    case Request::kSubscribe:
      role_connection.feed.emplace(node_, history_thread_, role_connection.get_stage(),
                                   *role_connection.channel->connection, request.subscribe());
      return send_feed_events();
    case Request::kRoutedMessage:
      return route_message(id, std::move(*request.mutable_routed_message()));
    case Request::kSubmit:
      node_.submit_commands(std::move(*request.mutable_submit()), [this, id, tag](pb::ReplicaEvent::SubmitReply reply) {
        pb::ReplicaEvent event;
        *event.mutable_submit_reply() = std::move(reply);
        send_reply(id, tag, std::move(event));
      });
      return on_node_input_();
    case Request::kReadBarrier:
      node_.wait_for_read_barrier(role_connection.get_stage(),
                                  request.is_periodic() ? paxos::Urgency::kPeriodic : paxos::Urgency::kImmediate,
                                  std::bind_front(&RoleService::finish_barrier, this, id, tag));
      return on_node_input_();
    case Request::kOverruledSubscriber:
      if (const Status status = node_.overrule_subscriber(request.overruled_subscriber()); !status) {
        return send_reply(id, tag, make_error_event(make_error(status.error().code, status.error().message)));
      }
      send_reply(id, tag, make_status_event(node_.get_status()));
      return on_node_input_();
    case Request::kEndsListening:
      node_.end_listening();
      send_reply(id, tag, make_status_event(node_.get_status()));
      return on_node_input_();
    case Request::kOldestNeededEpoch:
      return node_.set_oldest_needed_epoch(request.oldest_needed_epoch());
    default:
      if (request.has_get_epochs()) return queue_epoch_read(id, role_connection.role, request);
      return read_history(id, request);
  }
}

// Relays ask on behalf of any number of subscribers, which must not slow down commits.
void RoleService::queue_epoch_read(SessionId id, pb::ProcessRole role, const Request& request) {
  if (role != pb::ROLE_RELAY) return read_history(id, request);
  if (relay_reads_.get_size() + relay_history_thread_.get_read_count() >= kMaxQueuedRelayReads) {
    const std::string message =
        fmt::format("member {} has {} unanswered reads of epochs", member_id_, kMaxQueuedRelayReads);
    return send_reply(id, request.tag(), make_error_event(make_error(ErrorCode::kOverloaded, message)));
  }
  relay_reads_.add_task([this, id, request] { read_history(id, request); });
}

void RoleService::read_history(SessionId id, const Request& request) {
  if (!role_connections_.contains(id)) return;
  RoleConnection& role_connection = role_connections_.at(id);
  const auto send_error = [&](ErrorCode code, std::string message) {
    send_reply(id, request.tag(), make_error_event(make_error(code, std::move(message))));
  };
  if (node_.is_suspect()) {
    return send_error(ErrorCode::kRecovering,
                      fmt::format("member {} serves no data until it has recovered from its peers", member_id_));
  }
  if (request.has_backup()) {
    const auto sender = std::exchange(role_connection.backup_sender, nullptr);
    if (!sender) return send_error(ErrorCode::kOverloaded, "the previous backup request is not answered yet");
    return history_thread_.add_task(std::bind_front(&store::TransferSender::prepare_chunk, sender, request.backup()),
                                    [this, id, request, sender] { send_backup_chunk(id, request, sender); });
  }
  const EpochNumber newest_epoch = node_.get_published_state(role_connection.get_stage()).epoch;
  // The gateway authenticates by the synced state, and a later command may have revoked the reader's token.
  const CommandIndex last_index =
      role_connection.role == pb::ROLE_GATEWAY ? node_.get_synced_command_index() : CommandIndex(UINT64_MAX);
  HistoryThread& thread = role_connection.role == pb::ROLE_RELAY ? relay_history_thread_ : history_thread_;
  thread.add_read(
      std::bind_front(make_history_reply, member_id_, newest_epoch, last_index, node_.has_unfinished_removal(), request,
                      recovered_epochs_, std::ref(timestamp_index_)),
      [this, id](const google::protobuf::MessageLite& reply) {
        if (role_connections_.contains(id)) role_connections_.at(id).channel->connection->send_message(reply);
      });
}

void RoleService::send_backup_chunk(SessionId id, const Request& request,
                                    const std::shared_ptr<store::TransferSender>& sender) {
  if (!role_connections_.contains(id)) return;
  role_connections_.at(id).backup_sender = sender;
  auto chunk = node_.get_snapshot_exchange().finish_chunk(*sender, request.backup());
  if (!chunk)
    return send_reply(id, request.tag(), make_error_event(make_error(chunk.error().code, chunk.error().message)));
  pb::ReplicaEvent event;
  *event.mutable_backup_chunk() = std::move(*chunk);
  send_reply(id, request.tag(), std::move(event));
}

void RoleService::finish_barrier(SessionId id, uint64_t tag, bool is_passed) {
  // The feed of a suspect member has not started, so its consumer may hold any older state.
  if (!is_passed || node_.is_suspect()) return send_reply(id, tag, make_error_event(make_no_quorum_error(member_id_)));
  on_barrier_passed_();
  pb::ReplicaEvent event;
  event.set_tag(tag);
  event.set_read_barrier_passed(true);
  const auto role_connection = role_connections_.find(id);
  if (role_connection == role_connections_.end() || !role_connection->second.feed)
    return send_reply(id, tag, std::move(event));
  role_connection->second.feed->add_reply(std::move(event));
  send_feed_events();
}

void RoleService::send_status(const RoleConnection& role_connection) {
  if (!status_event_.status().suspect()) {
    const EpochState& state = node_.get_published_state(role_connection.get_stage());
    status_event_.mutable_status()->set_epoch(state.epoch);
    status_event_.mutable_status()->set_hash(state.hash);
  }
  send_optional_event(*role_connection.channel, status_event_);
}

void RoleService::send_reply(SessionId id, uint64_t tag, pb::ReplicaEvent event) {
  event.set_tag(tag);
  if (const auto role_connection = role_connections_.find(id); role_connection != role_connections_.end()) {
    role_connection->second.channel->connection->send_message(event);
  }
}

void RoleService::route_message(SessionId id, pb::RoutedMessage message) {
  message.mutable_source()->set_member_id(member_id_);
  message.mutable_source()->set_connection_id(id);
  MemberId destination_id = member_id_;
  if (message.scope() == pb::RoutedMessage::LEADER) destination_id = node_.get_leader_id();
  if (message.scope() == pb::RoutedMessage::CONNECTION) destination_id = message.destination().member_id();

  pb::PeerMessage envelope;
  *envelope.mutable_routed_message() = std::move(message);
  if (destination_id != member_id_) return send_to_member(destination_id, envelope);
  if (envelope.routed_message().scope() == pb::RoutedMessage::ALL_MEMBERS) {
    for (const pb::PaxosMember& peer : node_.get_core().get_peers()) send_to_member(peer.id(), envelope);
  }
  deliver_routed_message(std::move(*envelope.mutable_routed_message()));
}

// Two followers keep their quorum and their subscribers while the link between them is cut.
void RoleService::send_to_member(MemberId destination_id, const pb::PeerMessage& envelope) {
  const MemberId leader_id = node_.get_leader_id();
  if (node_.is_reachable(destination_id) || leader_id == 0 || leader_id == member_id_ || leader_id == destination_id) {
    return peers_.send_message(destination_id, envelope);
  }
  pb::PeerMessage indirect;
  indirect.mutable_indirect_message()->set_destination_id(destination_id);
  *indirect.mutable_indirect_message()->mutable_message() = envelope.routed_message();
  peers_.send_message(leader_id, indirect);
}

void RoleService::forward_message(pb::IndirectMessage indirect) {
  pb::PeerMessage envelope;
  *envelope.mutable_routed_message() = std::move(*indirect.mutable_message());
  peers_.send_message(indirect.destination_id(), envelope);
}

void RoleService::deliver_routed_message(pb::RoutedMessage message) {
  if (pb::ClaimReport report; message.scope() == pb::RoutedMessage::ALL_MEMBERS && message.role() == pb::ROLE_REPLICA &&
                              parse_message(message.payload(), report)) {
    node_.add_claims(report);
    return on_node_input_();
  }
  if (pb::DaemonDelays delays; message.scope() == pb::RoutedMessage::LEADER && message.role() == pb::ROLE_REPLICA &&
                               parse_message(message.payload(), delays)) {
    return node_.record_daemon_delays({message.source().member_id(), message.source().connection_id()},
                                      std::move(delays));
  }
  pb::ReplicaEvent event;
  const pb::RoutedMessage& routed = *event.mutable_routed_message() = std::move(message);
  for (const auto& [id, role_connection] : role_connections_) {
    const bool is_addressed = routed.scope() == pb::RoutedMessage::CONNECTION
                                  ? id == routed.destination().connection_id()
                                  : role_connection.role == routed.role();
    if (is_addressed) send_optional_event(*role_connection.channel, event);
  }
}

void RoleService::publish_status(pb::ReplicaStatus status) {
  status_event_ = make_status_event(std::move(status));
  for (const auto& [id, role_connection] : role_connections_) send_status(role_connection);
  send_feed_events();
}

void RoleService::publish_update(Stage stage, const pb::StateUpdate& update) {
  const auto make_event = [&](SectionMask sections) {
    auto event = std::make_shared<pb::EncodedUpdateEvent>();
    auto& encoded = *event->mutable_update();
    if (update.has_delta()) {
      encoded.set_delta(
          (sections & kPublishedSections) == kPublishedSections
              ? update.delta().SerializeAsString()
              : filter_delta(update.delta(), node_.get_published_state(stage).digests, sections).SerializeAsString());
    }
    if ((sections & to_mask(Section::kSystem)) != 0) *encoded.mutable_system_writes() = update.system_writes();
    return event;
  };
  std::map<SectionMask, std::shared_ptr<pb::EncodedUpdateEvent>> events;
  for (auto& [id, role_connection] : role_connections_) {
    if (!role_connection.feed || role_connection.get_stage() != stage) continue;
    Feed& feed = *role_connection.feed;
    const bool has_system_change =
        !update.system_writes().empty() && (feed.get_sections() & to_mask(Section::kSystem)) != 0;
    if (!update.has_delta() && !has_system_change) continue;
    const SectionMask sections =
        feed.get_sections() & (has_system_change && !feed.maps_store() ? kAllSections : kPublishedSections);
    auto& event = events[sections];
    if (!event) event = make_event(sections);
    feed.add_update(event);
  }
  send_feed_events(/*skips_controller=*/node_.get_leader_id() != member_id_);
}

void RoleService::publish_snapshot(Stage stage) {
  if (stage == Stage::kChosen) recovered_epochs_.reset();
  for (auto& [id, role_connection] : role_connections_) {
    if (role_connection.feed && role_connection.get_stage() == stage) role_connection.feed->restart_feed();
  }
  send_feed_events();
}

void RoleService::send_feed_events(bool skips_controller) {
  std::optional<net::Clock::duration> retry_delay;
  for (auto next = role_connections_.begin(); next != role_connections_.end();) {
    const auto position = next++;
    RoleConnection& role_connection = position->second;
    if (!role_connection.feed || (skips_controller && role_connection.role == pb::ROLE_CONTROLLER)) continue;
    const bool was_blocked = !role_connection.feed->is_writable();
    try {
      if (!role_connection.feed->send_events()) continue;
    } catch (const QuarantineError& error) {
      spdlog::warn("role_disconnected role={} error={}", pb::ProcessRole_Name(role_connection.role), error.what());
      role_connections_.erase(position);
      continue;
    }
    if (!retry_delay || !was_blocked) retry_delay = was_blocked ? kBlockedFeedInterval : kCatchUpStepInterval;
    if (role_connection.feed->get_backlog_bytes() > kMaxBacklogBytes) {
      spdlog::warn("role_disconnected role={} backlog_bytes={}", pb::ProcessRole_Name(role_connection.role),
                   role_connection.feed->get_backlog_bytes());
      role_connections_.erase(position);
    }
  }
  if (retry_delay) feed_timer_.start_once(*retry_delay, [this] { send_feed_events(); });
}

}  // namespace clustermap::replica
