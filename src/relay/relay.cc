#include "relay/relay.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "relay/admission.h"
#include "relay/history_loader.h"
#include "relay/notice_forwarder.h"
#include "relay/past_epoch_service.h"
#include "relay/queries.h"

namespace clustermap::relay {
namespace {

using Phase = Subscriber::Phase;

// Connections wait this long for the relay's first epoch before they are refused.
constexpr std::chrono::seconds kStartupTimeout(2);

// Connects the replica's feed to the subscribers, and their requests to the parts that serve them.
class Relay {
 public:
  Relay(net::EventLoop& loop, const NodeConfig& config)
      : cluster_id_(config.cluster_id),
        settings_(load_settings(config)),
        replica_(loop, config, pb::ROLE_RELAY, kPublishedSections,
                 {.on_snapshot = std::bind_front(&Relay::handle_snapshot, this),
                  .on_update = std::bind_front(&Relay::handle_update, this),
                  .on_status = std::bind_front(&Relay::update_status, this),
                  .on_routed_message = std::bind_front(&Relay::handle_query, this)}),
        history_(settings_.history_bytes),
        history_loader_(replica_, settings_, history_, [this] { distributor_.set_history_loading(false); }),
        snapshots_(replica_.get_state(), history_, counters_),
        connections_(loop, config, settings_, counters_,
                     {.on_established = std::bind_front(&Relay::send_greeting, this),
                      .on_request = std::bind_front(&Relay::handle_request, this),
                      .on_invalid_input = std::bind_front(&Distributor::disconnect_subscriber, &distributor_),
                      .on_unblocked = std::bind_front(&Distributor::resume_feed, &distributor_),
                      .on_feed_end = std::bind_front(&SubscriberIndex::remove_subscriber, &index_)}),
        distributor_(loop, settings_, counters_, connections_, index_, history_, snapshots_),
        notices_(loop, counters_, std::bind_front(&ReplicaClient::send_routed_message, &replica_)),
        past_epochs_(replica_, connections_, distributor_),
        startup_timer_(loop) {
    startup_timer_.start_once(kStartupTimeout, [this] { connections_.start_accepting(); });
  }

 private:
  void handle_snapshot() {
    const EpochState& state = replica_.get_state();
    history_.reset_to_epoch(state.epoch, state.hash);
    snapshots_.clear_snapshots();
    distributor_.set_history_loading(true);
    history_loader_.start_loading();
    distributor_.publish_epoch();
    enforce_access(index_.find_by_key_prefix(""));
    update_status();
  }

  // publish_epoch() writes nothing before the next loop iteration, so no subscriber receives the epoch that ends its
  // access.
  void handle_update(const pb::StateUpdate& update) {
    if (!update.has_delta()) return;
    if (!history_.append_delta(update.delta(), replica_.get_state().digests)) return handle_snapshot();
    distributor_.publish_epoch();
    for (const pb::Write& write : update.delta().writes()) enforce_access(index_.find_affected(write.key()));
    update_status();
  }

  void update_status() {
    distributor_.set_stale(replica_.is_stale());
    if (replica_.get_state().epoch > 0) connections_.start_accepting();
  }

  void enforce_access(const std::vector<Subscriber*>& subscribers) {
    for (Subscriber* subscriber : subscribers) {
      const Status status = authorize_identity(replica_.get_state().records, subscriber->identity);
      if (status) continue;
      Error reason = status.error();
      if (reason.code == ErrorCode::kUnauthenticated) reason.code = ErrorCode::kRevoked;
      distributor_.disconnect_subscriber(*subscriber, reason);
    }
  }

  void handle_query(const pb::RoutedMessage& message) {
    pb::RelayQuery query;
    if (!parse_message(message.payload(), query)) return;
    pb::GatewayMessage answer;
    *answer.mutable_relay_answer() = answer_query(query, index_, counters_, distributor_);
    pb::RoutedMessage reply;
    reply.set_scope(pb::RoutedMessage::CONNECTION);
    reply.set_role(pb::ROLE_GATEWAY);
    *reply.mutable_destination() = message.source();
    reply.set_payload(answer.SerializeAsString());
    replica_.send_routed_message(std::move(reply));
  }

  void send_greeting(Subscriber& subscriber) {
    subscriber.challenge = create_challenge();
    pb::RelayEvent event;
    event.mutable_greeting()->set_challenge(subscriber.challenge);
    event.mutable_greeting()->set_stale(replica_.is_stale());
    distributor_.send_frame(subscriber, encode_event(event));
  }

  // A request of an unknown kind is ignored, so that later subscribers work with this relay.
  Status handle_request(Subscriber& subscriber, const pb::SubscriberRequest& request) {
    if (request.has_hello() != (subscriber.phase == Phase::kAwaitingHello)) {
      return Error{ErrorCode::kMalformed, "the first request, and no other, must be a hello"};
    }
    if (request.has_hello()) return handle_hello(subscriber, request.hello());
    if (subscriber.phase != Phase::kAdmitted) {
      return Error{ErrorCode::kMalformed, "a request was sent before a heartbeat accepted the hello"};
    }
    if (request.has_get_past_epoch()) return past_epochs_.request_epoch(subscriber, request.get_past_epoch());
    if (request.has_held_epoch())
      subscriber.held_epoch = std::min<EpochNumber>(request.held_epoch(), subscriber.sent_epoch);
    if (request.has_notice()) {
      if (!subscriber.is_daemon) return Error{ErrorCode::kForbidden, "only a daemon may send a notice"};
      notices_.forward_notice(subscriber.identity, request.notice());
    }
    return {};
  }

  Status handle_hello(Subscriber& subscriber, const pb::SubscriberHello& hello) {
    if (Status status = authenticate_hello(hello, cluster_id_, subscriber.challenge); !status) return status;
    subscriber.phase = Phase::kAuthorizing;
    subscriber.is_daemon = hello.has_daemon_id();
    if (hello.has_daemon_id()) subscriber.identity.daemon_id = hello.daemon_id();
    subscriber.identity.client_name = hello.client_name();
    subscriber.identity.instance_id = hello.instance_id();
    subscriber.identity.public_key = hello.public_key();
    subscriber.sections = hello.sections() == 0 ? kPublishedSections : hello.sections();
    subscriber.accepts_compression = hello.accepts_compression();
    subscriber.sent_epoch = hello.epoch();
    subscriber.cached_hash = hello.hash();
    subscriber.needs_hash_check = hello.epoch() > 0;

    if (authorize_identity(replica_.get_state().records, subscriber.identity)) return admit_subscriber(subscriber);
    // The command that grants access may be acknowledged and not yet sealed.
    replica_.wait_for_read_barrier([this, id = subscriber.id](bool is_current) {
      Subscriber* waiting = connections_.find_subscriber(id);
      if (waiting == nullptr || waiting->phase != Phase::kAuthorizing) return;
      const Status status = repeat_authorization(*waiting, is_current);
      if (!status) distributor_.disconnect_subscriber(*waiting, status.error());
    });
    return {};
  }

  Status repeat_authorization(Subscriber& subscriber, bool is_current) {
    Status status = authorize_identity(replica_.get_state().records, subscriber.identity);
    if (status) return admit_subscriber(subscriber);
    if (is_current) return status;
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the relay has no quorum, and in its epoch {}", status.error().message)};
  }

  Status admit_subscriber(Subscriber& subscriber) {
    if (index_.get_subscriber_count() >= settings_.max_subscribers) {
      return Error{ErrorCode::kOverloaded,
                   fmt::format("the relay process has max_subscribers ({})", settings_.max_subscribers)};
    }
    ++counters_.admission_count;
    index_.add_subscriber(subscriber);
    distributor_.start_feed(subscriber);
    return {};
  }

  std::string cluster_id_;
  Settings settings_;
  Counters counters_;
  ReplicaClient replica_;
  EpochHistory history_;
  HistoryLoader history_loader_;
  SnapshotCache snapshots_;
  SubscriberIndex index_;
  ConnectionTable connections_;
  Distributor distributor_;
  NoticeForwarder notices_;
  PastEpochService past_epochs_;
  net::Timer startup_timer_;
};

}  // namespace

int get_process_count(const NodeConfig& config) { return load_settings(config).process_count; }

int run_relay(const NodeConfig& config) {
  net::EventLoop loop;
  Relay relay(loop, config);
  loop.handle_signal(SIGTERM, [&] { loop.stop(); });
  loop.run();
  return 0;
}

}  // namespace clustermap::relay
