#include "feed/publisher/publisher.h"

#include <spdlog/spdlog.h>

#include "base/generation.h"
#include "base/revocation.h"
#include "feed/access_query.h"
#include "feed/client_namespaces.h"
#include "feed/publisher/hello.h"
#include "feed/publisher/rack_report.h"
#include "feed/rack_authority.h"
#include "feed/relay_directory.h"
#include "map/keys.h"
#include "map/racks.h"
#include "protocol/revocations.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Kind = Identity::Kind;
using Phase = Downstream::Phase;
using Tier = Downstream::Tier;

// A stale publisher waits this long for the read barrier of an admission, and then admits by the epoch that it has.
constexpr auto kStaleAdmissionDelay = 200ms;
constexpr size_t kMaxPendingBarriers = 64;
constexpr auto kPeriodicCheckInterval = 1s;
// Longer than a refused subscriber waits between its attempts.
constexpr auto kMismatchRetention = 60s;
constexpr size_t kMaxRetainedMismatches = 1000;

Tier get_active_tier(const Downstream& downstream) {
  const bool has_daemons = downstream.identity.is_daemon() || downstream.daemon_session_count > 0;
  return has_daemons || downstream.identity.kind == Kind::kRelay ? Tier::kDaemons : Tier::kClients;
}

// A fence or a revocation applies from its acknowledgement, also if the canary has not passed its epoch. The code is
// retryable, because that epoch may be unconfirmed.
Status check_withheld_access(const EpochState* withheld_state, const Identity& identity) {
  if (withheld_state == nullptr) return {};
  std::string refusal = find_access_refusal(*withheld_state, encode_access_query(identity, /*epoch=*/0));
  return refusal.empty() ? Status() : Error{ErrorCode::kUnavailable, std::move(refusal)};
}

}  // namespace

Publisher::Publisher(PublisherSettings settings, PublisherHost& host, Upstream& upstream)
    : context_{std::move(settings), host, upstream},
      history_(context_.settings.history_bytes),
      frames_(context_, history_, ranges_),
      distributor_(context_, frames_, std::bind_front(&Publisher::handle_hash_mismatch, this)),
      history_loader_(context_, history_,
                      [this] {
                        frames_.end_history_loading();
                        distributor_.schedule_slice();
                      }),
      past_epochs_(context_, history_, distributor_, std::bind_front(&Publisher::disconnect_downstream, this)),
      sessions_(context_, racks_) {}

void Publisher::add_downstream(Downstream& downstream) {
  downstream.id = ++last_id_;
  downstream.connected_at_ms = context_.host.get_unix_time_ms();
  downstream.greeting_time = context_.host.get_time();
  context_.downstreams.emplace(downstream.id, &downstream);

  pb::RelayEvent event;
  pb::RelayEvent::Greeting& greeting = *event.mutable_greeting();
  // To a probe, `stale` only says whether a hello is worthwhile, and without a hello the subscriber makes no claim.
  greeting.set_stale(is_stale() && !(downstream.is_probe && context_.upstream.is_listening()));
  greeting.set_protocol_version(kSubscriberProtocolVersion);
  greeting.set_member_id(context_.upstream.get_member_id());
  greeting.set_epoch(history_.get_newest_epoch());
  if (const TimePoint time = context_.upstream.get_confirmation_time(); time != kNeverConfirmed) {
    greeting.set_age_us((context_.host.get_time() - time) / 1us);
  }
  greeting.set_generation(encode_generation(read_generation(context_.get_records())));
  greeting.set_is_restoring(is_restoring_);
  greeting.set_access_bytes(context_.upstream.get_state().records.get_section_byte_count(Section::kAccess));
  if (context_.settings.relay_name.empty() && !is_restoring_)
    list_standalone_relays(context_.get_records(), downstream.id, greeting);
  distributor_.send_frame(downstream, encode_event(event));
}

void Publisher::handle_request(Downstream& downstream, const pb::SubscriberRequest& request) {
  if (downstream.phase >= Phase::kClosing) return;
  downstream.request_time = context_.host.get_time();
  if (downstream.stall_detector) downstream.stall_detector->record_activity(downstream.request_time);
  if (const Status status = dispatch_request(downstream, request); !status) {
    disconnect_downstream(downstream, status.error());
  }
}

Status Publisher::dispatch_request(Downstream& downstream, const pb::SubscriberRequest& request) {
  const bool is_hello = request.has_version_1_hello() || request.has_signed_hello();
  if (is_hello != (downstream.phase == Phase::kAwaitingHello)) {
    return Error{ErrorCode::kMalformed, "the first request, and no other, must be a hello"};
  }
  if (is_hello) return handle_hello(downstream, request);
  if (request.has_positions()) return handle_positions(downstream, request.positions());
  if (downstream.phase != Phase::kAdmitted) {
    return Error{ErrorCode::kMalformed, "a request was sent before a heartbeat accepted the hello"};
  }
  if (request.has_confirmation_request()) return request_confirmation(downstream, request.confirmation_request());
  if (request.has_claims() && downstream.identity.kind == Kind::kRelay)
    claims_.add_report(downstream.identity, request.claims());
  if (request.has_get_past_epoch()) return past_epochs_.request_epoch(downstream, request.get_past_epoch());
  if (request.has_get_history()) return past_epochs_.request_history(downstream, request.get_history());
  if (request.has_get_namespaces()) return send_namespaces(downstream);
  if (request.has_access_query()) return handle_access_query(downstream, request.access_query());
  if (request.has_set_interest()) return set_interest(downstream, request.set_interest());
  if (request.has_start_feed()) return start_feed(downstream, request.start_feed());
  if (request.has_mirror() && downstream.is_standby()) set_mirror(downstream, request.mirror());
  if (request.has_report()) return handle_report(downstream, request.report());
  if (request.has_delivered_epoch()) {
    distributor_.get_monitor().handle_report(downstream, request.delivered_epoch(), downstream.request_time);
  }
  if (request.has_agent_error()) record_agent_error(downstream, request.agent_error());
  if (request.has_notice() && !downstream.identity.is_daemon()) {
    return Error{ErrorCode::kForbidden, "only a daemon may send a notice"};
  }
  if (!downstream.identity.is_daemon() || downstream.is_standby()) return {};
  SessionRecord& daemon = downstream.sessions.begin()->second;
  if (request.has_notice()) sessions_.forward_notice(daemon, request.notice());
  if (request.has_held_epoch()) sessions_.record_held_epoch(daemon, request.held_epoch());
  return {};
}

// A client that does not read its answers gets no further ones, so they take no memory.
Status Publisher::send_namespaces(Downstream& downstream) {
  if (downstream.identity.kind != Kind::kClient)
    return Error{ErrorCode::kForbidden, "only a client may send get_namespaces"};
  if (!downstream.control_frames.empty()) return {};
  auto answer = encode_client_namespaces(context_.upstream.get_state(), downstream.identity.name);
  if (!answer) return {};
  pb::RelayEvent event;
  *event.mutable_namespaces() = *std::move(answer);
  distributor_.send_frame(downstream, encode_event(event));
  return {};
}

// Waits for a read barrier, because a grant or a fence may be acknowledged and not yet in the publisher's epoch.
Status Publisher::handle_hello(Downstream& downstream, const pb::SubscriberRequest& request) {
  if (refusal_) return *refusal_;
  const Result<pb::SubscriberHello> hello = authenticate_hello(context_, request, downstream);
  if (!hello) return hello.error();
  if (is_restoring_) return record_hello_position(downstream, *hello);
  record_position(downstream, claims_.get_hello_position(downstream.identity, *hello));
  claims_.add_mark(downstream.identity, hello->mark());
  downstream.phase = Phase::kAuthorizing;
  downstream.hello_time = downstream.confirmation_request_time = context_.host.get_time();
  downstream.nonce = hello->nonce();
  if (hello->has_clock_nonces() && (downstream.identity.is_daemon() || downstream.identity.is_forwarder()))
    downstream.clock.add_reading(hello->nonce(), downstream.greeting_time, downstream.hello_time);
  if (hello->nonce() != 0 && downstream.identity.is_forwarder())
    downstream.stall_detector.emplace().record_activity(downstream.hello_time);
  downstream.tier = hello->standby() ? Tier::kStandbys : get_active_tier(downstream);
  if (hello->is_filtered()) ranges_.set_filter(downstream, nullptr);
  if (!hello->standby()) set_cursor(downstream, hello->epoch(), hello->hash());
  // An agent or a relay may have come for the last epoch before a loss of quorum, and no fence applies to either.
  if (downstream.identity.is_forwarder() && is_stale() && authorize_downstream(downstream))
    return try_request_verdict(downstream) ? Status() : admit_downstream(downstream);
  pending_admissions_.push_back({downstream.id, downstream.hello_time});
  context_.upstream.wait_for_read_barrier(std::bind_front(&Publisher::finish_admission, this, downstream.id));
  return {};
}

void Publisher::record_position(const Downstream& downstream, const pb::MapPosition& position) {
  if (claims_.is_claim(position))
    claims_.add_position(downstream.identity, position, static_cast<bool>(authorize_downstream(downstream)));
}

void Publisher::finish_admission(DownstreamId id) {
  Downstream* downstream = context_.find_downstream(id, Phase::kAuthorizing);
  if (downstream == nullptr || downstream->awaits_verdict || try_request_verdict(*downstream)) return;
  if (const Status status = admit_downstream(*downstream); !status) disconnect_downstream(*downstream, status.error());
}

Status Publisher::admit_downstream(Downstream& downstream) {
  if (refusal_) return *refusal_;
  if (is_restoring_) return make_restoring_error();
  const EpochState* withheld_state = context_.upstream.get_withheld_state();
  if (Status status = authorize_downstream(downstream); !status) {
    if (context_.upstream.get_confirmation_time() >= downstream.hello_time) return status;
    const std::string_view cause = withheld_state != nullptr ? "awaits its canary" : "has no quorum";
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the relay {}, and in its epoch {}", cause, status.error().message)};
  }
  if (Status status = check_withheld_access(withheld_state, downstream.identity); !status) return status;
  // The subscriber may have seen the lost epoch before its restart. One that would be sent nothing may stay.
  if (const EpochNumber epoch = history_.get_newest_epoch();
      epoch < context_.upstream.get_lost_epoch() && downstream.sent_epoch < epoch) {
    return Error{ErrorCode::kUnavailable, fmt::format("the member has lost epoch {}, and serves no older one",
                                                      context_.upstream.get_lost_epoch())};
  }
  if (index_.get_size() >= context_.settings.max_subscribers) {
    return Error{ErrorCode::kOverloaded,
                 fmt::format("the relay process has max_subscribers ({})", context_.settings.max_subscribers)};
  }
  if (downstream.identity.is_forwarder()) update_own_issuer_key();
  ++context_.counters.admission_count;
  downstream.phase = Phase::kAdmitted;
  context_.host.handle_phase_change(downstream);
  index_.add_downstream(downstream);
  distributor_.add_to_tier(downstream, downstream.tier);
  if (downstream.identity.kind == Kind::kAgent) credentials_.admit_agent(downstream);
  if (pb::RelayEvent event; downstream.identity.kind == Kind::kAgent && downstream.sent_epoch == 0 &&
                            !downstream.is_standby() &&
                            list_rack_relays(context_.get_records(), downstream.identity.name, event)) {
    downstream.control_frames.push_back(encode_event(event));
  }
  if (downstream.needs_revocations) downstream.control_frames.push_back(make_revocations());
  if (downstream.accepts_revocations && !withheld_revocations_.is_empty())
    downstream.control_frames.push_back(make_withheld_revocations());
  accept_request(downstream);
  return {};
}

Status Publisher::start_feed(Downstream& downstream, const pb::StartFeed& request) {
  if (!downstream.is_standby()) return Error{ErrorCode::kMalformed, "start_feed was sent outside standby mode"};
  set_cursor(downstream, request.epoch(), request.hash());
  distributor_.remove_from_tier(downstream);
  distributor_.add_to_tier(downstream, get_active_tier(downstream));
  accept_request(downstream);
  return {};
}

void Publisher::set_mirror(Downstream& downstream, const pb::Mirror& request) {
  distributor_.remove_from_tier(downstream);
  distributor_.add_to_tier(downstream, request.enabled() ? Tier::kMirrors : Tier::kStandbys);
  if (request.enabled()) set_cursor(downstream, request.epoch(), request.hash());
  if (!request.enabled()) downstream.needs_hash_check = false;
  distributor_.resume_feed(downstream);
}

void Publisher::set_cursor(Downstream& downstream, EpochNumber cached_epoch, const std::string& cached_hash) const {
  downstream.sent_epoch = cached_epoch;
  downstream.cached_hash = cached_hash;
  downstream.cursor_time = context_.host.get_time();
  downstream.needs_hash_check = cached_epoch > 0;
  if (downstream.filter) downstream.filter->needs_all_client_records = true;
}

void Publisher::accept_request(Downstream& downstream) {
  if (!downstream.is_standby()) {
    if (!downstream.identity.is_forwarder()) sessions_.add_direct_session(downstream);
    if (downstream.sent_epoch > history_.get_newest_epoch()) unverified_ids_.insert(downstream.id);
  }
  distributor_.update_freshness();
  const bool needs_path = downstream.identity.kind == Kind::kRelay && !downstream.is_standby();
  if (needs_path) downstream.control_frames.push_back(frames_.take_heartbeat(downstream));
  distributor_.send_frame(downstream, needs_path ? make_feed_path() : frames_.take_heartbeat(downstream));
}

Status Publisher::request_confirmation(Downstream& downstream, const pb::ConfirmationRequest& request) {
  const TimePoint now = context_.host.get_time();
  if (request.has_position()) record_position(downstream, request.position());
  if (request.has_mark()) claims_.add_mark(downstream.identity, request.mark());
  if (downstream.clock.has_reading())
    downstream.clock.add_reading(request.nonce(), decode_clock_reading(request.min_relay_clock_ns()), now);
  if (!request.barrier()) {
    if (std::exchange(downstream.nonce, request.nonce()) == 0) distributor_.request_deferred_service(downstream);
    downstream.confirmation_request_time = now;
    return {};
  }
  if (downstream.pending_barrier_count + downstream.control_frames.size() >= kMaxPendingBarriers) {
    return Error{ErrorCode::kOverloaded,
                 fmt::format("a connection may have at most {} unanswered barrier requests", kMaxPendingBarriers)};
  }
  ++downstream.pending_barrier_count;
  context_.upstream.wait_for_read_barrier([this, id = downstream.id, nonce = request.nonce(), now] {
    Downstream* requester = context_.find_downstream(id, Phase::kAdmitted);
    if (requester == nullptr) return;
    --requester->pending_barrier_count;
    distributor_.update_freshness();
    distributor_.send_frame(*requester, frames_.make_confirmation(*requester, nonce, now));
  });
  return {};
}

Status Publisher::handle_report(Downstream& downstream, const pb::DownstreamReport& report) {
  if (!downstream.identity.is_forwarder()) {
    return Error{ErrorCode::kForbidden, "only an agent or a relay may send a report"};
  }
  if (downstream.is_standby()) return {};
  const bool is_relay = downstream.identity.kind == Kind::kRelay;
  const std::string_view rack = is_relay ? map::find_relay_rack(context_.get_records(), downstream.identity.name) : "";
  std::optional<pb::DownstreamReport> rack_report;
  if (!rack.empty()) rack_report = limit_report_to_rack(context_, racks_, downstream, rack, report);
  const pb::DownstreamReport& permitted = rack_report ? *rack_report : report;
  if (is_relay) {
    if (!downstream.subtree) downstream.subtree = std::make_unique<SubtreeReport>();
    delivery_reporter_.handle_relay_report(downstream, permitted);
    if (permitted.has_fleet_status()) downstream.subtree->status = permitted.fleet_status();
    downstream.subtree->extend_agent_list(report);
  }
  Status status = sessions_.apply_report(downstream, report);
  if (status && !permitted.metrics().empty()) status = replace_metrics(downstream, permitted.metrics());
  update_tier(downstream);
  if (downstream.filter && !report.attached().empty()) RangeSource::update_addresses(downstream);
  // This comes last, because a failed write closes the connection.
  for (const pb::AgentKey& key : report.credential_requests()) {
    if (is_relay) credentials_.handle_request(downstream, key);
  }
  return status;
}

void Publisher::update_tier(Downstream& downstream) {
  distributor_.remove_from_tier(downstream);
  distributor_.add_to_tier(downstream, get_active_tier(downstream));
}

Status Publisher::authorize_downstream(const Downstream& downstream) const {
  const Identity& identity = downstream.identity;
  Status status = authorize_identity(context_.get_records(), identity, downstream.sections);
  if (status) status = host_addresses_.check_source_address(context_.get_records(), identity);
  if (status) status = check_downstream_rack(context_.get_records(), context_.settings.relay_name, identity);
  if (!status || identity.kind != Kind::kRelay) return status;
  if (history_.get_newest_epoch() == 0) return Error{ErrorCode::kUnavailable, "the relay has no epoch yet"};
  if (identity.name == context_.settings.relay_name || std::ranges::count(ancestors_, identity.name) > 0) {
    return Error{ErrorCode::kUnavailable, fmt::format("feeding relay {:?} would form a cycle", identity.name)};
  }
  status = context_.host.check_relay_certificate(downstream);
  return status ? check_relay_listed(context_.get_records(), identity.name) : status;
}

void Publisher::enforce_access(const std::vector<Downstream*>& downstreams) {
  for (Downstream* downstream : downstreams) {
    const Status status = authorize_downstream(*downstream);
    if (status) continue;
    const bool is_current =
        !context_.upstream.is_stale() && context_.upstream.get_confirmation_time() >= downstream->hello_time;
    disconnect_downstream(*downstream, make_access_loss_error(status.error(), is_current));
  }
}

void Publisher::handle_hash_mismatch(Downstream& downstream, const Error& reason) {
  std::string description = describe_divergence(downstream);
  if (mismatch_times_.size() < kMaxRetainedMismatches || mismatch_times_.contains(description)) {
    mismatch_times_[std::move(description)] = context_.host.get_time();
  }
  disconnect_downstream(downstream, reason);
}

void Publisher::disconnect_downstream(Downstream& downstream, const Error& reason) {
  if (downstream.phase >= Phase::kClosing) return;
  if (log_bucket_.try_take_tokens(1, context_.host.get_time())) {
    spdlog::info("subscriber_disconnected address={} code={} reason={}",
                 map::format_socket_address(downstream.identity.address), get_name(reason.code), reason.message);
  }
  ++context_.counters.disconnect_count;
  pb::RelayEvent event;
  pb::RelayEvent::Disconnect& disconnect = *event.mutable_disconnect();
  disconnect.set_code(get_name(reason.code));
  disconnect.set_message(reason.message);
  disconnect.set_epoch(history_.get_newest_epoch());
  if (reason.code == ErrorCode::kForbidden && downstream.phase != Phase::kAwaitingHello) {
    const SectionMask permitted = get_permitted_sections(context_.get_records(), downstream.identity);
    if (!are_sections_permitted(downstream.identity, downstream.sections, permitted))
      disconnect.set_permitted_sections(permitted);
  }
  end_feed(downstream, Phase::kClosing);
  context_.host.handle_phase_change(downstream);
  distributor_.send_frame(downstream, encode_event(event));
}

void Publisher::remove_downstream(Downstream& downstream) {
  end_feed(downstream, Phase::kClosed);
  context_.downstreams.erase(downstream.id);
}

void Publisher::end_feed(Downstream& downstream, Phase phase) {
  downstream.control_frames.clear();
  downstream.send_hook.unlink();
  downstream.snapshot_hook.unlink();
  if (std::exchange(downstream.phase, phase) != Phase::kAdmitted) return;
  distributor_.remove_from_tier(downstream);
  ranges_.remove_filter(downstream);
  index_.remove_downstream(downstream);
  sessions_.remove_sessions(downstream);
  unverified_ids_.erase(downstream.id);
  agent_errors_.erase(downstream.id);
}

void Publisher::run_slice() {
  const TimePoint now = context_.host.get_time();
  sessions_.record_activity(now);
  for (; !pending_admissions_.empty(); pending_admissions_.pop_front()) {
    const PendingAdmission& pending = pending_admissions_.front();
    const Downstream* downstream = context_.find_downstream(pending.id, Phase::kAuthorizing);
    if (downstream == nullptr) continue;
    if (now < pending.hello_time + kStaleAdmissionDelay || context_.upstream.expects_read_barrier(pending.hello_time))
      break;
    if (authorize_downstream(*downstream)) finish_admission(pending.id);
  }
  history_loader_.resume_loading(now);
  claims_.report_claims(now);
  if (now >= periodic_check_time_) run_periodic_checks(now);
  distributor_.run_slice();
  delivery_reporter_.report_daemon_delays(now);
}

void Publisher::run_periodic_checks(TimePoint now) {
  periodic_check_time_ = now + kPeriodicCheckInterval;
  std::erase_if(mismatch_times_, [now](const auto& entry) { return entry.second + kMismatchRetention <= now; });
  std::erase_if(unverified_ids_, [this](DownstreamId id) { return !context_.downstreams.at(id)->needs_hash_check; });
  update_refusal();
  enforce_access(index_.find_by_key_prefix(map::kRelayPrefix));
  sessions_.verify_deferred_proofs();
  enforce_access(sessions_.list_foreign_downstreams());
  deny_withheld_sessions(now);
  update_own_issuer_key();
  credentials_.renew_credentials(now);
}

void Publisher::handle_snapshot() {
  frames_.set_merged_delta(std::nullopt);
  ranges_.handle_snapshot();
  restart_history(/*loads_history=*/true);
}

void Publisher::handle_gap(const pb::EpochDelta* merged_delta) {
  const std::string& base_hash = *history_.find_hash(history_.get_newest_epoch());
  frames_.set_merged_delta(
      merged_delta == nullptr
          ? std::nullopt
          : std::make_optional<MergedDelta>(base_hash, *merged_delta, context_.upstream.get_state().digests));
  merged_delta != nullptr ? record_filtered_delta(*merged_delta) : ranges_.handle_snapshot();
  restart_history(/*loads_history=*/false);
}

void Publisher::restart_history(bool loads_history) {
  update_restoring_state();
  host_addresses_.clear();
  const std::vector<Downstream*> downstreams = index_.find_by_key_prefix("");
  // The new state may be of another branch, for which nothing that a downstream holds is verified.
  for (Downstream* downstream : downstreams) {
    for (auto& [id, session] : downstream->sessions) session.held_epoch = 0;
    const std::string* hash = history_.find_hash(downstream->sent_epoch);
    if (downstream->needs_hash_check || downstream->is_standby()) continue;
    downstream->first_verified_epoch = context_.upstream.get_state().epoch;
    if (hash != nullptr) set_cursor(*downstream, downstream->sent_epoch, *hash);
  }
  const EpochState& state = context_.upstream.get_state();
  withheld_revocations_.remove_through_epoch(state.epoch);
  history_.reset_to_epoch(state.epoch, state.hash);
  newest_records_ = state.records;
  distributor_.get_monitor().record_epoch(state.epoch, context_.host.get_time());
  frames_.start_history_loading();
  loads_history ? history_loader_.start_loading() : frames_.end_history_loading();
  distributor_.start_round();
  enforce_access(downstreams);
  update_refusal();
  send_revocations();
}

void Publisher::handle_delta(const pb::EpochDelta& delta) {
  const EpochState& state = context_.upstream.get_state();
  if (!history_.append_delta(delta, state.digests, &newest_records_)) return handle_snapshot();
  record_filtered_delta(delta);
  newest_records_ = state.records;
  withheld_revocations_.remove_through_epoch(state.epoch);
  frames_.record_epoch();
  distributor_.get_monitor().record_epoch(state.epoch, context_.host.get_time());
  distributor_.start_round();
  for (const pb::Write& write : delta.writes()) host_addresses_.record_write(state.records, write.key());
  for (const pb::Write& write : delta.writes()) {
    if (write.key().starts_with(kRevocationPrefix)) update_refusal();
    if (write.key() == kRestoringKey) update_restoring_state();
    enforce_access(index_.find_affected(write.key()));
  }
  const auto is_revocation = [](const pb::Write& write) { return write.key().starts_with(kRevocationPrefix); };
  if (std::ranges::any_of(delta.writes(), is_revocation)) send_revocations();
}

Frame Publisher::make_revocations() const {
  pb::RelayEvent event;
  *event.mutable_revocations() = encode_revocations(context_.upstream.get_state());
  return encode_event(event);
}

void Publisher::send_revocations() {
  Frame frame;
  for (Downstream* downstream : index_.find_by_key_prefix("")) {
    if (!downstream->needs_revocations) continue;
    if (!frame) frame = make_revocations();
    downstream->control_frames.push_back(frame);
    distributor_.request_service(*downstream);
  }
}

void Publisher::set_feed_path(const pb::RelayEvent::FeedPath& path) {
  const bool has_new_issuer = credentials_.set_issuer_key(path.issuer_key());
  if (!has_new_issuer && std::ranges::equal(ancestors_, path.relay_names())) return;
  ancestors_.assign(path.relay_names().begin(), path.relay_names().end());
  enforce_access(index_.find_by_key_prefix(map::kRelayPrefix));
  send_feed_paths();
}

void Publisher::update_own_issuer_key() {
  if (context_.settings.relay_name.empty() && credentials_.set_issuer_key(context_.host.get_certificate_key()))
    send_feed_paths();
}

void Publisher::send_feed_paths() {
  for (Downstream* relay : index_.find_by_key_prefix(map::kRelayPrefix)) {
    if (!relay->is_standby()) distributor_.send_frame(*relay, make_feed_path());
  }
}

Frame Publisher::make_feed_path() const {
  pb::RelayEvent event;
  pb::RelayEvent::FeedPath& path = *event.mutable_feed_path();
  path.set_member_id(context_.upstream.get_member_id());
  path.set_issuer_key(credentials_.get_issuer_key());
  path.mutable_relay_names()->Add(ancestors_.begin(), ancestors_.end());
  if (!context_.settings.relay_name.empty()) path.add_relay_names(context_.settings.relay_name);
  return encode_event(event);
}

void Publisher::set_revocation(std::optional<std::string> reason) {
  if (std::exchange(upstream_revocation_, std::move(reason)) != upstream_revocation_) update_refusal();
}

// The code is retryable, because the subscribers keep their own access.
void Publisher::update_refusal() {
  const Status status = context_.host.check_own_certificate();
  const std::optional<std::string> reason = status ? upstream_revocation_ : status.error().message;
  if (!reason) return refusal_.reset();
  if (!refusal_) spdlog::error("relay_revoked reason={}", *reason);
  refusal_ = Error{ErrorCode::kUnavailable, "this relay is revoked: " + *reason};
  for (Downstream* downstream : index_.find_by_key_prefix("")) disconnect_downstream(*downstream, *refusal_);
}

void Publisher::request_beacon(DaemonId daemon_id) {
  pb::RelayEvent event;
  event.set_beacon_request(daemon_id);
  for (const DownstreamId id : sessions_.find_beacon_routes(daemon_id)) {
    Downstream* downstream = context_.find_downstream(id, Phase::kAdmitted);
    if (downstream != nullptr && !downstream->is_blocked) distributor_.send_frame(*downstream, encode_event(event));
  }
}

void Publisher::poll_barrier(EpochNumber epoch, const std::function<void(const SessionRecord&)>& on_confirmed) {
  sessions_.recheck_held_epochs(epoch);
  sessions_.visit_daemons([&](const SessionRecord& daemon) {
    if (daemon.held_epoch >= epoch) return on_confirmed(daemon);
    daemon.downstream->barrier_epoch = std::max(epoch, daemon.downstream->barrier_epoch.value_or(0));
    distributor_.request_service(*daemon.downstream);
  });
}

}  // namespace clustermap::feed
