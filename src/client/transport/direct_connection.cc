#include "client/transport/direct_connection.h"

#include "client/transport/attachment.h"
#include "feed/admission.h"

namespace clustermap::client {
namespace {

// A client that uses no agent still runs on the host of the default one.
std::string find_client_host(const ClientConfig& config, const SubscriptionOptions& options) {
  if (options.daemon_id) return "";
  const std::filesystem::path socket_path = options.agent_socket.value_or("");
  return read_agent_host(socket_path.empty() ? get_agent_socket_path(config.cluster_id) : socket_path);
}

}  // namespace

DirectConnection::DirectConnection(Owner& owner, net::Poller& poller, const ClientConfig& config,
                                   const SubscriptionOptions& options, SectionMask sections, const ClusterMap& held_map,
                                   CacheWriter* cache, int trial_program)
    : owner_(owner),
      cache_(cache),
      sections_(sections),
      requests_all_sections_(options.sections == kPublishedSections),
      daemon_id_(options.daemon_id),
      indexer_(held_map, {}, trial_program),
      group_(config, sections, {.fixed_relays = options.fixed_relays}),
      session_(
          group_,
          {.daemon_id = options.daemon_id,
           .client_name = options.client_name,
           .instance_id = options.instance_id,
           .private_key = options.private_key,
           .cached_epoch = load_first_epoch(sections),
           .source_address = options.source_address,
           .follows_permitted_sections = requests_all_sections_,
           .client_host = find_client_host(config, options),
           .mark = cache != nullptr ? cache->get_cache().get_mark().proven_epoch.to_position() : pb::MapPosition()},
          *this),
      reads_(
          poller, group_.get_descriptor(), [this] { return group_.process_events({}) > 0; },
          std::bind_front(&Owner::check_idleness, &owner)) {
  first_epoch_ = get_map().get_epoch();
  if (cache_ != nullptr && cache_->get_cache().get_mark().kind != Mark::Kind::kExact) session_.request_confirmation();
}

VerifiedEpochPtr DirectConnection::load_first_epoch(SectionMask sections) {
  const EpochState& held = get_map().get_state().contents;
  if (held.epoch == 0) {
    const VerifiedEpochPtr epoch = cache_ != nullptr ? cache_->load_epoch(sections) : nullptr;
    if (epoch) indexer_.try_index_cached_epoch(epoch, cache_->get_cache(), os::BootClock::now());
    return epoch;
  }
  if (held.sections != sections) return nullptr;
  const auto epoch = std::make_shared<const VerifiedEpoch>(held);
  if (cache_ != nullptr) cache_->store_epoch(epoch);
  return epoch;
}

feed::TimePoint DirectConnection::get_confirmation_time() const {
  return indexer_.is_current() ? session_.get_confirmation_time() : feed::kNeverConfirmed;
}

const Error* DirectConnection::find_index_error() const {
  return indexer_.get_state() == EpochIndexer::State::kFailed ? &indexer_.get_error() : nullptr;
}

bool DirectConnection::try_release_map(EpochNumber published_epoch, feed::TimePoint start_time) {
  const EpochNumber epoch = get_map().get_epoch();
  // A relay reuses its snapshots, so one may predate this client's own grant.
  if (published_epoch == 0 && epoch != first_epoch_ && !session_.has_caught_up()) return false;
  // An earlier process may have seen any epoch that was acknowledged before this one started.
  return cache_ == nullptr ||
         cache_->try_raise_mark(get_map().get_state().contents, get_confirmation_time() < start_time);
}

void DirectConnection::report_agent_error(const std::string& message) {
  if (!session_.is_connected() || message == reported_agent_error_) return;
  pb::SubscriberRequest request;
  request.set_agent_error(reported_agent_error_ = message);
  session_.send_request(std::move(request));
}

void DirectConnection::handle_epoch(const VerifiedEpochPtr& epoch) {
  indexer_.add_epoch(epoch);
  advance_indexer();
}

void DirectConnection::advance_indexer() {
  if (indexer_.try_advance(session_.has_caught_up(), os::BootClock::now())) {
    indexer_.drain_epochs([this](const VerifiedEpochPtr& epoch) {
      if (cache_ != nullptr) cache_->store_epoch(epoch);
    });
    owner_.handle_direct_map(get_map());
  }
  owner_.handle_direct_change();
}

void DirectConnection::handle_feed_start(const feed::FeedStart& start) {
  relay_ = start.relay;
  reported_agent_error_.clear();
  owner_.handle_direct_change();
}

void DirectConnection::handle_disconnect(const Error& error) {
  const Error cause =
      std::exchange(is_refusal_outdated_, false) ? feed::make_access_loss_error(error, /*is_current=*/false) : error;
  if (!is_replaced_) owner_.handle_direct_failure(cause, std::exchange(relay_epoch_, 0));
  owner_.handle_direct_change();
}

void DirectConnection::handle_relay_event(const pb::RelayEvent& event) {
  if (event.has_revocations()) owner_.handle_revocations(event.revocations());
  if (event.has_namespaces()) owner_.handle_namespaces(event.namespaces());
  if (!event.has_disconnect()) return;
  relay_epoch_ = event.disconnect().epoch();
  const SectionMask permitted_sections = event.disconnect().permitted_sections() & kPublishedSections;
  if (permitted_sections == 0 || !requests_all_sections_) return;
  is_refusal_outdated_ = !owner_.handle_permitted_sections(permitted_sections, relay_epoch_);
  is_replaced_ |= !is_refusal_outdated_;
}

void DirectConnection::complete_positions(pb::PositionReport& report) {
  const AttachmentListener::HeldEpoch held = owner_.get_held_epoch();
  pb::MapPosition& position = *report.mutable_answers(0)->mutable_position();
  if (held.epoch > position.epoch()) {
    position.set_epoch(held.epoch);
    position.set_hash(held.mark_hash);
    position.clear_sections();
  }
  if (daemon_id_ && held.is_reliable) report.add_reliable_daemon_ids(*daemon_id_);
}

}  // namespace clustermap::client
