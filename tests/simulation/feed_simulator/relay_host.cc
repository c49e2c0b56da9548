#include "feed_simulator/relay_host.h"

namespace clustermap::simulation::feeds {
namespace {

constexpr Duration kBarrierTimeout = 2s;
constexpr Duration kConfirmationInterval = 200ms;
// As in paxos::Settings.
constexpr Duration kHeartbeatInterval = 50ms;
constexpr Duration kElectionTimeout = 400ms;

}  // namespace

RelayHost::RelayHost(World& world, std::string name, size_t history_bytes)
    : ListeningHost(world.scheduler, std::move(name)), world_(world), history_bytes_(history_bytes) {
  world.listeners[get_name()] = this;
}

void RelayHost::accept_socket(Socket& socket, std::optional<RelayProbe> probe) {
  if (probe && publisher_->declines_probe(*probe)) return socket.close_socket();
  Connection& connection = connections_.emplace_back();
  connection.socket = &socket;
  socket.on_input = [this, &connection](std::string_view bytes) {
    while (const auto payload = *connection.decoder.take_frame(bytes)) {
      pb::SubscriberRequest request;
      check_invariant(parse_message(*payload, request), "{} received a malformed request", get_name());
      publisher_->handle_request(connection, request);
    }
  };
  socket.on_close = [this, &connection] { publisher_->remove_downstream(connection); };
  socket.on_unblocked = [this, &connection] {
    if (std::exchange(connection.is_blocked, false)) publisher_->resume_feed(connection);
  };
  world_.scheduler.record_event("handshake", "{}", get_name());
  publisher_->add_downstream(connection);
}

void RelayHost::poll_barrier(EpochNumber epoch, const std::function<void(const feed::Identity&)>& on_confirmed) {
  publisher_->poll_barrier(epoch, [&](const feed::SessionRecord& daemon) { on_confirmed(daemon.identity); });
}

void RelayHost::start_process() {
  confirmation_time_ = feed::kNeverConfirmed;
  publisher_.emplace(feed::PublisherSettings{.cluster_id = std::string(kClusterId),
                                             .relay_name = get_name().starts_with("member") ? "" : get_name(),
                                             .history_bytes = history_bytes_},
                     static_cast<PublisherHost&>(*this), static_cast<Upstream&>(*this));
  publisher_->handle_snapshot();
}

void RelayHost::stop_process() {
  for (Connection& connection : connections_) connection.socket->close_socket();
  publisher_.reset();
  connections_.clear();
  barriers_.clear();
}

void RelayHost::install_epoch(const feed::VerifiedEpochPtr& epoch) {
  epoch_ = epoch;
  epoch->delta ? publisher_->handle_delta(epoch->delta->to_message()) : publisher_->handle_snapshot();
}

void RelayHost::set_confirmation_time(feed::TimePoint time) {
  confirmation_time_ = time;
  world_.service.check_confirmation(*this, get_state(), time);
  publisher_->handle_upstream_status();
  end_barriers(time);
}

void RelayHost::set_has_leader(bool has_leader) {
  if (std::exchange(has_leader_, has_leader) != has_leader) publisher_->handle_upstream_status();
}

void RelayHost::schedule_slice(feed::TimePoint time) {
  // A slice takes some time, as a real one does.
  schedule_timer(std::max(time, read_clock() + 20us), [this, slice_number = ++slice_number_] {
    if (slice_number == slice_number_) publisher_->run_slice();
  });
}

void RelayHost::write_bytes(feed::Downstream& downstream, std::string_view bytes) {
  Socket& socket = *static_cast<Connection&>(downstream).socket;
  socket.write_bytes(bytes);
  downstream.is_blocked = socket.is_blocked();
}

void RelayHost::wait_for_read_barrier(Task on_done) {
  const feed::TimePoint now = read_clock();
  barriers_.emplace(now, std::move(on_done));
  schedule_timer(now + kBarrierTimeout, [this, now] { end_barriers(now); });
  request_barrier();
}

void RelayHost::read_history(const pb::HistoryQuery& query, HistoryHandler on_done) {
  schedule_timer(read_clock() + 1ms, [=, this] { on_done(find_past_epochs(query.first_epoch(), query.limit())); });
}

void RelayHost::end_barriers(feed::TimePoint time) {
  while (!barriers_.empty() && barriers_.begin()->first <= time) barriers_.extract(barriers_.begin()).mapped()();
}

MemberHost::MemberHost(World& world, std::string name, size_t history_bytes)
    : RelayHost(world, std::move(name), history_bytes), peer_link(world.scheduler, "the peer link of " + get_name()) {
  world.members.push_back({get_name(), 1});
  world.service.add_member({this, &peer_link, [this](const auto& epoch) {
                              if (is_running()) send_epoch(epoch);
                            }});
}

void MemberHost::start_process() {
  Service& service = world_.service;
  to_service_ = &world_.pipes.emplace_back(*this, peer_link);
  from_service_ = &world_.pipes.emplace_back(peer_link, *this);
  freshness_ = {};
  if (epoch_->state.epoch == 0 || !service.is_of_current_history(epoch_->state)) {
    epoch_ = service.find_epoch(service.get_first_epoch());
  }
  RelayHost::start_process();
  for (EpochNumber epoch = epoch_->state.epoch + 1; service.find_epoch(epoch); ++epoch)
    send_epoch(service.find_epoch(epoch));
  poll_service();
  check_leader(read_clock());
}

void MemberHost::request_barrier() {
  const uint64_t nonce = freshness_.start_request(read_clock());
  const auto send_answer = [this, nonce, incarnation = get_incarnation()] {
    send_to_member(50, incarnation, [this, nonce, head = world_.service.get_head()] {
      freshness_.handle_confirmation({nonce, head->state.epoch, head->state.hash}, epoch_->state.epoch,
                                     epoch_->state.hash);
      set_confirmation_time(freshness_.get_confirmation_time());
    });
  };
  to_service_->send_bytes(20, [this, send_answer] { world_.service.wait_for_leader(send_answer); });
}

pb::HistoryPage MemberHost::find_past_epochs(EpochNumber first_epoch, uint32_t limit) const {
  pb::HistoryPage epochs;
  epochs.set_oldest_epoch(world_.service.get_first_epoch() + 1);
  for (EpochNumber number = first_epoch; number <= epoch_->state.epoch && number - first_epoch < limit; ++number) {
    const feed::VerifiedEpochPtr epoch = world_.service.find_epoch(number);
    if (!epoch || !epoch->delta) break;
    *epochs.add_deltas() = epoch->delta->to_message();
  }
  return epochs;
}

void MemberHost::poll_service() {
  request_barrier();
  schedule_timer(read_clock() + kConfirmationInterval, [this] { poll_service(); });
}

void MemberHost::check_leader(feed::TimePoint contact_time) {
  if (world_.service.get_leader() != nullptr && peer_link.is_reachable() && is_reachable()) contact_time = read_clock();
  set_has_leader(read_clock() < contact_time + kElectionTimeout);
  schedule_timer(read_clock() + kHeartbeatInterval, [this, contact_time] { check_leader(contact_time); });
}

void MemberHost::send_to_member(size_t byte_count, uint64_t incarnation, Task task) {
  if (incarnation != get_incarnation()) return;
  from_service_->send_bytes(byte_count, [this, incarnation, task = std::move(task)]() mutable {
    if (incarnation == get_incarnation()) run_task(std::move(task));
  });
}

void MemberHost::send_epoch(const feed::VerifiedEpochPtr& epoch) {
  send_to_member(epoch->delta->get_bytes().size(), get_incarnation(), [this, epoch] { install_epoch(epoch); });
}

void ChainedRelayHost::start_process() {
  epoch_ = std::make_shared<feed::VerifiedEpoch>();
  RelayHost::start_process();
  pb::SubscriberHello identity;
  identity.set_relay_name(get_name());
  identity.set_instance_id("relay");
  process_.emplace(world_, *this, identity,
                   feed::RelayDirectory(world_.members, upstreams_.empty() ? std::nullopt : std::optional(upstreams_)),
                   nullptr,
                   SubscriberProcess::Handlers{
                       .on_epoch = [this](const auto& epoch) { install_epoch(epoch); },
                       .on_status = [this] { set_confirmation_time(process_->get_status().confirmation_time); }});
}

void ChainedRelayHost::stop_process() {
  process_.reset();
  RelayHost::stop_process();
}

}  // namespace clustermap::simulation::feeds
