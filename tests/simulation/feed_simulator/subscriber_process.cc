#include "feed_simulator/subscriber_process.h"

#include "protocol/subscriber_handshake.h"

namespace clustermap::simulation::feeds {
namespace {

namespace effect = feed::effect;

pb::SubscriberHello make_hello(pb::SubscriberHello identity) {
  identity.set_cluster_id(std::string(kClusterId));
  identity.set_sections(kPublishedSections);
  return identity;
}

}  // namespace

const net::SigningKey& get_signing_key() {
  static const net::SigningKey key(std::string(net::kEd25519KeyBytes, 'k'));
  return key;
}

SubscriberProcess::SubscriberProcess(World& world, Host& host, const pb::SubscriberHello& identity,
                                     feed::RelayDirectory relays, feed::VerifiedEpochPtr cached_epoch,
                                     Handlers handlers)
    : world_(world),
      host_(host),
      fence_key_(map::make_instance_blocklist_key(identity.client_name(), identity.instance_id())),
      handlers_(std::move(handlers)),
      context_{std::move(relays), std::make_unique<feed::EpochVerifier>(),
               std::mt19937_64(world.scheduler.draw_number())},
      epoch_(std::move(cached_epoch)),
      subscriber_(context_, make_hello(identity), epoch_, host.read_clock()) {
  if (epoch_) permitted_interest_ids_.insert(get_interest_id(epoch_->state.interest));
  perform_effects();
}

SubscriberProcess::~SubscriberProcess() {
  for (const auto& [id, link] : links_) link->socket.close_socket();
}

void SubscriberProcess::request_confirmation() {
  subscriber_.request_confirmation(host_.read_clock());
  perform_effects();
}

void SubscriberProcess::request_interest(InterestPtr interest) {
  permitted_interest_ids_.insert(get_interest_id(interest));
  subscriber_.request_interest(std::move(interest), host_.read_clock());
  perform_effects();
}

void SubscriberProcess::handle_input(feed::LinkId link_id, std::string_view bytes) {
  const std::shared_ptr<Link> link = links_.at(link_id);
  subscriber_.handle_partial_frame(link_id, host_.read_clock());
  while (links_.contains(link_id)) {
    const auto payload = *link->decoder.take_frame(bytes);
    if (!payload) return;
    if (pb::RelayEvent event; link->is_old_relay && parse_message(*payload, event) && event.has_greeting()) {
      event.mutable_greeting()->clear_access_bytes();
      subscriber_.handle_frame(link_id, event.SerializeAsString(), host_.read_clock());
    } else {
      subscriber_.handle_frame(link_id, *payload, host_.read_clock());
    }
    perform_effects();
  }
}

void SubscriberProcess::handle_close(feed::LinkId link_id, ErrorCode code) {
  subscriber_.handle_close(link_id, {code, "simulated"}, host_.read_clock());
  perform_effects();
}

void SubscriberProcess::handle_timer() {
  const feed::TimePoint now = host_.read_clock();
  if (timer_time_ > now) return;
  timer_time_ = feed::TimePoint::max();
  repeated_timer_count_ = std::exchange(last_timer_time_, now) == now ? repeated_timer_count_ + 1 : 0;
  check_invariant(repeated_timer_count_ < 100, "the deadline of {} does not advance", host_.get_name());
  if (subscriber_.get_deadline() <= now) subscriber_.handle_timer(now);
  perform_effects();
  check_invariant(status_.is_stale == is_stale(), "{} has not reported a change of staleness", host_.get_name());
}

void SubscriberProcess::perform_effects() {
  if (std::exchange(is_performing_effects_, true)) return;
  for (auto effects = subscriber_.take_effects(); !effects.empty(); effects = subscriber_.take_effects()) {
    for (const auto& effect : effects) std::visit([this](const auto& value) { perform_effect(value); }, effect);
  }
  is_performing_effects_ = false;
  check_invariant(links_.size() <= 7, "{} has {} links", host_.get_name(), links_.size());
  if (subscriber_.get_deadline() >= timer_time_) return;
  timer_time_ = subscriber_.get_deadline();
  host_.schedule_timer(timer_time_, [this] { handle_timer(); });
}

void SubscriberProcess::send_request(feed::LinkId link_id, const pb::SubscriberRequest& request) {
  std::string frame;
  append_frame(frame, request);
  links_.at(link_id)->socket.write_bytes(frame);
}

void SubscriberProcess::perform_effect(const effect::OpenLink& effect) {
  world_.scheduler.record_event("attempt", "{} to {}", host_.get_name(), effect.endpoint.host);
  ListeningHost& relay = *world_.listeners.at(effect.endpoint.host);
  Socket& socket = world_.sockets.emplace_back(host_, relay);
  Socket& peer = world_.sockets.emplace_back(relay, host_);
  socket.set_peer(peer);
  peer.set_peer(socket);
  links_[effect.link_id] = std::make_shared<Link>(socket, world_.old_relay_names.contains(effect.endpoint.host));
  socket.on_close = [this, id = effect.link_id] { handle_close(id, ErrorCode::kConnectionFailed); };
  socket.on_input = [this, &socket, id = effect.link_id](std::string_view) {
    socket.on_close = [this, id] { handle_close(id, ErrorCode::kConnectionClosed); };
    subscriber_.handle_connect(id, host_.read_clock());
    perform_effects();
    // This assignment destroys the running function.
    socket.on_input = std::bind_front(&SubscriberProcess::handle_input, this, id);
  };
  // The kernel accepts the connection for a paused process too. One byte stands for its answer.
  socket.get_pipe().send_bytes(1, [&relay, &peer, probe = effect.probe] {
    peer.bind_to_process();
    if (!relay.is_running()) return peer.close_socket();
    peer.write_bytes("a");
    relay.run_task([&relay, &peer, probe] { relay.accept_socket(peer, probe); });
  });
}

void SubscriberProcess::perform_effect(const effect::CloseLink& effect) {
  links_.extract(effect.link_id).mapped()->socket.close_socket();
}

void SubscriberProcess::perform_effect(const effect::SendHello& effect) {
  check_invariant(!effect.hello.is_filtered() || !links_.at(effect.link_id)->is_old_relay,
                  "{} asks a relay of release 0.5 for a filtered map", host_.get_name());
  pb::SubscriberHello hello = effect.hello;
  hello.set_public_key(get_signing_key().get_public_key());
  pb::SubscriberRequest request;
  pb::SignedHello& signed_hello = *request.mutable_signed_hello();
  signed_hello.set_hello(hello.SerializeAsString());
  signed_hello.set_signature(
      get_signing_key().sign_message(make_signed_hello_message(kChannelBinding, signed_hello.hello())));
  send_request(effect.link_id, request);
}

void SubscriberProcess::perform_effect(const effect::SendRequest& effect) {
  if (effect.request.has_confirmation_request() && host_.get_name().starts_with("agent"))
    world_.scheduler.record_event("agent_confirmation_request", "{} link {}", host_.get_name(), effect.link_id);
  check_invariant(!effect.request.has_set_interest() || !links_.at(effect.link_id)->is_old_relay,
                  "{} sends its interest to a relay of release 0.5", host_.get_name());
  send_request(effect.link_id, effect.request);
}

void SubscriberProcess::perform_effect(const effect::DeliverEpochs& effect) {
  for (const feed::VerifiedEpochPtr& epoch : *effect.epochs) {
    const uint64_t previous_epoch = epoch_ ? uint64_t{epoch_->state.epoch} : 0;
    const uint64_t number = epoch->state.epoch;
    const uint64_t interest_id = get_interest_id(epoch->state.interest);
    const bool changes_interest = epoch_ && interest_id != get_interest_id(epoch_->state.interest);
    const bool is_next = epoch->delta && (epoch->state.interest ? epoch->delta->get_base_epoch() == previous_epoch
                                                                : number == previous_epoch + 1);
    check_invariant(permitted_interest_ids_.contains(interest_id), "{} received an interest that it has not requested",
                    host_.get_name());
    check_invariant(
        (!epoch->delta || is_next) && (number > previous_epoch || (number == previous_epoch && changes_interest)),
        "{} received epoch {} after epoch {}", host_.get_name(), number, previous_epoch);
    check_invariant(!epoch->state.records.find_record(fence_key_), "{} received epoch {}, which fences it",
                    host_.get_name(), number);
    world_.service.check_epoch(host_, epoch->state);
    if (world_.service.vm_count > 0 && host_.get_name().starts_with("agent")) {
      world_.service.check_records(host_, epoch->state);
      if (changes_interest) world_.scheduler.record_event("interest_change", "{} epoch {}", host_.get_name(), number);
      if (epoch->delta && epoch->state.interest)
        world_.scheduler.record_event("range", "{} epoch {}", host_.get_name(), number);
    }
    if (!epoch->delta) world_.scheduler.record_event("snapshot", "{} epoch {}", host_.get_name(), number);
    handlers_.on_epoch(epoch_ = epoch);
  }
}

void SubscriberProcess::perform_effect(const effect::ReportFeedStart& effect) {
  if (effect.start.cause != "connect") {
    world_.scheduler.record_event("switch", "{} from {}: {}", host_.get_name(), relay_name_, effect.start.cause);
  }
  relay_name_ = effect.start.relay.host;
  world_.scheduler.record_event("feed_start", "{} on {}", host_.get_name(), relay_name_);
}

void SubscriberProcess::perform_effect(const effect::ReportDisconnect& effect) {
  relay_name_.clear();
  const ErrorCode code = effect.error.code;
  world_.scheduler.record_event(get_name(code), "{}: {}", host_.get_name(), effect.error.message);
  check_invariant(code != ErrorCode::kEpochGap || world_.service.was_restored(), "{} was disconnected: {}",
                  host_.get_name(), effect.error.message);
  check_invariant(is_retryable(code) || code == ErrorCode::kBlocklisted ||
                      (code == ErrorCode::kHashMismatch && world_.service.was_restored()),
                  "{} was disconnected with {}: {}", host_.get_name(), get_name(code), effect.error.message);
}

void SubscriberProcess::perform_effect(const feed::SubscriberStatus& status) {
  if (status.is_stale != status_.is_stale) {
    world_.scheduler.record_event(status.is_stale ? "stale" : "fresh", "{}", host_.get_name());
  }
  status_ = status;
  world_.service.check_confirmation(host_, epoch_ ? epoch_->state : EpochState(), status.confirmation_time);
  // The promise itself, apart from the confirmation time that implements it.
  if (!status.is_stale) world_.service.check_confirmation(host_, epoch_->state, host_.read_clock() - 3s);
  handlers_.on_status();
}

bool SubscriberHost::is_current() const {
  return process_ && !process_->is_stale() &&
         process_->get_epoch()->state.hash == world_.service.get_head()->state.hash;
}

void SubscriberHost::request_interest(InterestPtr interest) {
  interest_ = std::move(interest);
  if (process_) run_task([this] { process_->request_interest(*interest_); });
}

bool SubscriberHost::has_requested_interest() const {
  const InterestPtr& held_interest = cached_epoch->state.interest;
  return !interest_ || get_interest_id(held_interest) == get_interest_id(*interest_) ||
         (!held_interest && !world_.old_relay_names.empty());
}

void SubscriberHost::start_process() {
  identity_.set_instance_id(std::to_string(get_incarnation()));
  process_.emplace(world_, *this, identity_, feed::RelayDirectory(world_.members), cached_epoch,
                   SubscriberProcess::Handlers{.on_epoch = [this](const auto& epoch) { cached_epoch = epoch; }});
  if (interest_) process_->request_interest(*interest_);
}

}  // namespace clustermap::simulation::feeds
