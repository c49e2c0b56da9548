#include "replica_client/replica_client.h"

#include <spdlog/spdlog.h>

#include "protocol/framing.h"
#include "protocol/hello.h"

namespace clustermap {
namespace {

using namespace std::chrono_literals;

constexpr auto kReconnectDelay = 20ms;
constexpr auto kTickInterval = 100ms;
constexpr int kOverdueAfterSilentTicks = 400ms / kTickInterval;
constexpr int kStaleAfterSilentTicks = 1500ms / kTickInterval;
constexpr int kDisconnectAfterSilentTicks = 10s / kTickInterval;
// Rounded up to whole ticks.
constexpr auto kConfirmationInterval = 150ms;
// A status with the epoch's hash arrives within this time.
constexpr int kDivergedAfterUnverifiedTicks = 500ms / kTickInterval;
constexpr int kMaxPendingConfirmations = 8;

pb::ReplicaEvent make_error_event(ErrorCode code, const std::string& message) {
  pb::ReplicaEvent event;
  event.mutable_error()->set_code(get_name(code));
  event.mutable_error()->set_message(message);
  event.mutable_error()->set_retryable(true);
  return event;
}

pb::RoutedMessage make_routed_message(pb::RoutedMessage::Scope scope, pb::ProcessRole role,
                                      const google::protobuf::MessageLite& payload) {
  pb::RoutedMessage message;
  message.set_scope(scope);
  message.set_role(role);
  message.set_payload(payload.SerializeAsString());
  return message;
}

int64_t get_boot_time_ms() { return os::BootClock::now().time_since_epoch() / 1ms; }

}  // namespace

ReplicaClient::ReplicaClient(net::EventLoop& loop, const NodeConfig& config, pb::ProcessRole role, SectionMask sections,
                             Handlers handlers)
    : loop_(loop),
      config_(config),
      role_(role),
      sections_(sections),
      handlers_(std::move(handlers)),
      reconnect_timer_(loop),
      liveness_timer_(loop),
      barrier_timer_(loop),
      snapshot_decoder_(sections),
      // The gateway passes the records on to its workers.
      shared_epoch_decoder_(sections, /*keeps_descriptors=*/role == pb::ROLE_GATEWAY),
      state_{.sections = sections} {
  connect_to_replica();
}

bool ReplicaClient::is_stale() const {
  return !status_.quorum() ||
         (sections_ != 0 &&
          (!is_state_verified_ || get_confirmation_time() <= os::BootClock::now() - kMaxConfirmationAge));
}

int64_t ReplicaClient::get_cluster_time_ms() const {
  if (!has_cluster_time()) return net::get_unix_time_ms();
  const int64_t offset_ms = is_stale() ? certain_time_offset_ms_.value_or(*time_offset_ms_) : *time_offset_ms_;
  return std::max(get_boot_time_ms() + offset_ms, status_.expiry_time_ms());
}

bool ReplicaClient::is_time_certain() const {
  constexpr int64_t kMaxTimeUncertaintyMs = 5000;
  return get_cluster_time_ms() - status_.expiry_time_ms() <= kMaxTimeUncertaintyMs;
}

void ReplicaClient::send_request(pb::ReplicaRequest request, ReplyHandler on_reply) {
  if (!connection_ || silent_tick_count_ >= kStaleAfterSilentTicks) {
    return loop_.post([on_reply = std::move(on_reply)] {
      pb::ReplicaEvent reply = make_error_event(ErrorCode::kNotConnected, "the replica process does not answer");
      on_reply(reply);
    });
  }
  request.set_tag(next_tag_++);
  reply_handlers_.emplace(request.tag(), std::move(on_reply));
  connection_->send_message(request);
}

void ReplicaClient::wait_for_read_barrier(BarrierHandler handler) {
  if (barrier_handlers_.empty()) barrier_timer_.start_once(0ms, [this] { send_read_barrier(); });
  barrier_handlers_.push_back(std::move(handler));
}

void ReplicaClient::send_read_barrier() {
  pb::ReplicaRequest request;
  request.set_read_barrier(true);
  request.set_is_periodic(barrier_handlers_.empty() && !was_stale_);
  const feed::TimePoint now = os::BootClock::now();
  next_barrier_time_ = now + kConfirmationInterval;
  ++pending_barrier_count_;
  barrier_timer_.cancel();
  send_request(std::move(request), [this, nonce = freshness_.start_request(now),
                                    was_unverified = unverified_tick_count_ >= kDivergedAfterUnverifiedTicks,
                                    handlers = std::exchange(barrier_handlers_, {})](pb::ReplicaEvent& reply) {
    --pending_barrier_count_;
    // A replica passes the barrier also for a consumer that is ahead of it, which is then of another branch.
    const bool is_current = reply.read_barrier_passed() && (sections_ == 0 || is_state_verified_);
    if (is_current) {
      freshness_.handle_confirmation({nonce, state_.epoch, state_.hash}, state_.epoch, state_.hash);
    }
    has_diverged_ = !is_current && (reply.read_barrier_passed() ? was_unverified : has_diverged_);
    notify_if_staleness_changed();
    for (const BarrierHandler& handler : handlers) handler(is_current);
  });
}

void ReplicaClient::renew_confirmation() {
  const bool awaits_verification = !is_state_verified_ && unverified_tick_count_ < kDivergedAfterUnverifiedTicks;
  if (!status_.quorum() || awaits_verification || pending_barrier_count_ >= kMaxPendingConfirmations) return;
  if (os::BootClock::now() >= next_barrier_time_) send_read_barrier();
}

void ReplicaClient::notify_if_staleness_changed() {
  if (std::exchange(was_stale_, is_stale()) != was_stale_) handlers_.on_status();
}

void ReplicaClient::send_routed_message(pb::RoutedMessage message) {
  if (!connection_ || silent_tick_count_ >= kStaleAfterSilentTicks) return;
  pb::ReplicaRequest request;
  *request.mutable_routed_message() = std::move(message);
  connection_->send_message(request);
}

void ReplicaClient::send_routed_message(pb::RoutedMessage::Scope scope, pb::ProcessRole role,
                                        const google::protobuf::MessageLite& payload) {
  send_routed_message(make_routed_message(scope, role, payload));
}

void ReplicaClient::send_routed_message(const pb::RoutedMessage::Address& destination, pb::ProcessRole role,
                                        const google::protobuf::MessageLite& payload) {
  pb::RoutedMessage message = make_routed_message(pb::RoutedMessage::CONNECTION, role, payload);
  *message.mutable_destination() = destination;
  send_routed_message(std::move(message));
}

void ReplicaClient::answer_gateway(const pb::RoutedMessage::Address& source,
                                   const google::protobuf::MessageLite& payload) {
  send_routed_message(source, pb::ROLE_GATEWAY, payload);
}

void ReplicaClient::defer_trimming(EpochNumber oldest_needed_epoch) {
  pb::ReplicaRequest request;
  request.set_oldest_needed_epoch(oldest_needed_epoch);
  if (connection_) connection_->send_message(request);
}

void ReplicaClient::connect_to_replica() {
  connection_ = net::connect_unix(loop_, config_.replica_socket);
  connection_->start({
      .on_frame =
          [this](std::string_view payload) {
            silent_tick_count_ = 0;
            pb::ReplicaEvent event;
            if (!parse_message(payload, event)) return handle_disconnect("malformed ReplicaEvent");
            if (const Status status = handle_event(event); !status) handle_disconnect(status.error().message);
          },
      .on_close = [this](const std::string& reason) { handle_disconnect(reason); },
  });
  // A replica counts as silent until its first frame.
  silent_tick_count_ = kStaleAfterSilentTicks;
  liveness_timer_.start_periodic(kTickInterval, [this] { check_liveness(); });

  connection_->send_message(make_hello(config_.cluster_id, role_));
  if (sections_ == 0) return;
  lagging_state_.reset();
  next_shared_state_.reset();
  pb::ReplicaRequest request;
  request.mutable_subscribe()->set_sections(sections_);
  request.mutable_subscribe()->set_epoch(state_.epoch);
  request.mutable_subscribe()->set_hash(state_.hash);
  request.mutable_subscribe()->set_maps_store(true);
  connection_->send_message(request);
}

void ReplicaClient::handle_disconnect(const std::string& reason) {
  // A local socket that does not exist yet is the normal state while a member starts.
  const bool is_starting = status_.member_id() == 0;
  if (!is_starting && std::exchange(last_disconnect_reason_, reason) != reason) {
    spdlog::warn("replica_disconnected reason={}", reason);
  }
  connection_.reset();
  is_state_verified_ = false;
  liveness_timer_.cancel();
  reconnect_timer_.start_once(kReconnectDelay, [this] { connect_to_replica(); });
  clear_quorum();
  fail_pending_requests(reason);
}

Status ReplicaClient::handle_event(pb::ReplicaEvent& event) {
  if (event.tag() != 0) {
    if (const auto handler = reply_handlers_.extract(event.tag())) handler.mapped()(event);
    return {};
  }
  if (event.has_error()) return Error{parse_error_code(event.error().code()), event.error().message()};
  Status status;
  if (event.has_status()) handle_status(*event.mutable_status());
  if (event.has_snapshot_chunk()) status = handle_snapshot_chunk(event.snapshot_chunk());
  if (event.has_shared_snapshot()) status = handle_shared_epoch(event.shared_snapshot(), /*is_snapshot=*/true);
  if (event.has_shared_update()) status = handle_shared_epoch(event.shared_update(), /*is_snapshot=*/false);
  if (event.has_update()) status = handle_update(event.update());
  if (event.has_routed_message()) handlers_.on_routed_message(event.routed_message());
  if (std::exchange(was_stale_, is_stale()) != was_stale_ || event.has_status()) handlers_.on_status();
  if (was_stale_) renew_confirmation();
  return status;
}

void ReplicaClient::handle_status(pb::ReplicaStatus& status) {
  if (state_.epoch > 0 && status.hash() == state_.hash) is_state_verified_ = true;
  if (status.cluster_time_ms() != 0) time_offset_ms_ = status.cluster_time_ms() - status.boot_time_ms();
  // The first status after a pause has no time. A pause does not invalidate the lower bound.
  if (status.expiry_time_ms() == 0 && status.quorum() && status_.quorum()) {
    status.set_expiry_time_ms(status_.expiry_time_ms());
  }
  status_ = std::move(status);
  if (!is_stale() && is_time_certain()) certain_time_offset_ms_ = time_offset_ms_;
  if (status_.quorum()) last_disconnect_reason_.clear();
}

Status ReplicaClient::handle_snapshot_chunk(const pb::SnapshotChunk& chunk) {
  auto snapshot = snapshot_decoder_.add_chunk(chunk);
  if (!snapshot) return snapshot.error();
  if (*snapshot) handle_snapshot(std::move(**snapshot));
  return {};
}

Status ReplicaClient::handle_shared_epoch(const pb::SharedEpoch& message, bool is_snapshot) {
  auto state = shared_epoch_decoder_.open_epoch(message, connection_->take_descriptors(message.descriptor_count()));
  if (!state) return state.error();
  if (!is_snapshot) {
    next_shared_state_ = *std::move(state);
  } else if (state->hash == state_.hash && !lagging_state_ && (sections_ & ~kPublishedSections) == 0) {
    // The records are equal, and this releases a private copy or the memory of the replica's previous process.
    state_ = *std::move(state);
    is_state_verified_ = true;
  } else {
    handle_snapshot(*std::move(state));
  }
  return {};
}

void ReplicaClient::handle_snapshot(EpochState snapshot) {
  lagging_state_ = std::move(snapshot);
  is_state_verified_ = false;
  adopt_state_if_caught_up();
}

Status ReplicaClient::handle_update(const pb::StateUpdate& update) {
  EpochState& state = lagging_state_ ? *lagging_state_ : state_;
  if (next_shared_state_) {
    state = *std::exchange(next_shared_state_, std::nullopt);
  } else {
    if (Status status = update.has_delta() ? apply_delta(state, update.delta()) : Status(); !status) return status;
    apply_writes(state.records, update.system_writes());
  }
  if (lagging_state_) {
    adopt_state_if_caught_up();
  } else {
    is_state_verified_ = true;
    handlers_.on_update(update);
  }
  return {};
}

void ReplicaClient::adopt_state_if_caught_up() {
  if (lagging_state_->epoch <= state_.epoch && lagging_state_->hash != state_.hash) return;
  state_ = *std::exchange(lagging_state_, std::nullopt);
  is_state_verified_ = true;
  handlers_.on_snapshot();
}

bool ReplicaClient::is_status_overdue() const { return silent_tick_count_ >= kOverdueAfterSilentTicks; }

void ReplicaClient::check_liveness() {
  if (++silent_tick_count_ == kStaleAfterSilentTicks) {
    clear_quorum();
    fail_pending_requests("the replica process stopped answering");
  }
  unverified_tick_count_ = status_.quorum() && !is_state_verified_ && sections_ != 0 ? unverified_tick_count_ + 1 : 0;
  renew_confirmation();
  notify_if_staleness_changed();
  if (silent_tick_count_ >= kDisconnectAfterSilentTicks) handle_disconnect("the replica is silent");
}

void ReplicaClient::clear_quorum() {
  if (!status_.quorum() && status_.leader_id() == 0) return;
  status_.set_quorum(false);
  status_.set_leader_id(0);
  was_stale_ = true;
  handlers_.on_status();
}

void ReplicaClient::fail_pending_requests(const std::string& reason) {
  for (const auto& [tag, handler] : std::exchange(reply_handlers_, {})) {
    pb::ReplicaEvent reply =
        make_error_event(ErrorCode::kConnectionLost, "lost the connection to the replica: " + reason);
    handler(reply);
  }
}

}  // namespace clustermap
