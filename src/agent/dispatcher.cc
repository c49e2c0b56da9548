#include "agent/dispatcher.h"

#include <fmt/format.h>

#include "agent/filtered_access.h"
#include "base/check.h"
#include "feed/access_query.h"
#include "feed/client_namespaces.h"
#include "map/keys.h"
#include "protocol/revocations.h"

namespace clustermap::agent {
namespace {

constexpr size_t kRecentHashCount = 1024;
// A new generation lets the agent forget the readers that have left.
constexpr size_t kMaxDepartedReaderCount = 1024;
// The interest is renewed this often, and whenever a subscriber applies or is admitted.
constexpr feed::Duration kInterestUpdateInterval = std::chrono::seconds(10);

Digest to_digest(std::string_view bytes) {
  Digest digest{};
  bytes.copy(digest.data(), digest.size());
  return digest;
}

bool may_change_revocations(const feed::VerifiedEpoch& epoch) {
  if (!epoch.delta) return true;
  for (const auto& [key, value] : epoch.delta->get_writes()) {  // NOLINT(readability-use-anyofallof): not a range.
    if (key.starts_with(kRevocationPrefix)) return true;
  }
  return false;
}

}  // namespace

Dispatcher::Dispatcher(Environment& environment, std::string host)
    : environment_(environment), host_(std::move(host)), reporter_(environment), past_epochs_(environment) {}

feed::TimePoint Dispatcher::handle_opening() {
  const feed::TimePoint now = environment_.get_time();
  environment_.request_confirmation();
  return now;
}

void Dispatcher::add_subscriber(SubscriberId id, Application application) {
  const feed::TimePoint now = environment_.get_time();
  application.reader.identity.host = host_;
  const bool may_be_admitted = confirmation_time_ >= application.opening_time;
  pending_admissions_.emplace(id, PendingAdmission{std::move(application), now});
  environment_.request_confirmation();
  environment_.schedule_timer(may_be_admitted ? now : now + kAdmissionDelay);
  if (epoch_ && epoch_->state.interest) schedule_interest_update();
}

Status Dispatcher::handle_request(SubscriberId id, const pb::AttachmentRequest& request) {
  const auto entry = subscribers_.find(id);
  if (entry == subscribers_.end()) return Error{ErrorCode::kMalformed, "a request precedes the first generation"};
  Subscriber& subscriber = entry->second;
  const feed::Identity& identity = subscriber.reader.identity;
  switch (request.body_case()) {
    case pb::AttachmentRequest::kGenerationMapped:
      if (!subscriber.offered_epoch) return Error{ErrorCode::kMalformed, "generation_mapped answers no generation"};
      subscriber.mapped_epoch = *std::exchange(subscriber.offered_epoch, std::nullopt);
      offered_ids_.erase(id);
      report_held_epoch(id, subscriber);
      break;
    case pb::AttachmentRequest::kGetGeneration:
      subscriber.transfer = Transfer::kRequested;
      break;
    case pb::AttachmentRequest::kEpochNotifications:
      if (request.epoch_notifications()) {
        subscriber.needs_epoch_event |= notified_ids_.insert(id).second;
      } else {
        notified_ids_.erase(id);
      }
      break;
    case pb::AttachmentRequest::kPing:
      subscriber.needs_clock_event = true;
      break;
    case pb::AttachmentRequest::kNotice:
      if (!identity.is_daemon()) return Error{ErrorCode::kForbidden, "only a daemon may send a notice"};
      if (notice_limiter_.try_admit_notice(identity.daemon_id, request.notice(), environment_.get_time())) {
        forward_notice(id, subscriber, request.notice());
      }
      break;
    case pb::AttachmentRequest::kGetNamespaces:
      if (identity.is_daemon()) return Error{ErrorCode::kForbidden, "only a client may send get_namespaces"};
      send_namespaces(id, identity.name);
      break;
    case pb::AttachmentRequest::kGetHistory:
      if (Status status = past_epochs_.add_request(id, request.get_history(), subscriber.sections, epoch_->state.epoch);
          !status)
        return status;
      break;
    default:
      return Error{ErrorCode::kMalformed, "the request is unknown, or belongs to the handshake"};
  }
  send_pending_events(id, subscriber);
  return {};
}

// The subscriber repeats its request if the socket is full.
void Dispatcher::send_namespaces(SubscriberId id, std::string_view client_name) {
  std::optional<pb::ClientNamespaces> answer = feed::encode_client_namespaces(epoch_->state, client_name);
  if (!answer) return;
  pb::AttachmentEvent event;
  *event.mutable_namespaces() = *std::move(answer);
  std::ignore = environment_.try_send_event(id, event);
}

void Dispatcher::forward_notice(SubscriberId id, const Subscriber& subscriber, pb::DaemonNotice notice) {
  const feed::TimePoint now = environment_.get_time();
  const feed::TimePoint origin_time =
      notice.origin_time_ns() != 0 ? feed::decode_clock_reading(notice.origin_time_ns())
                                   : std::max(stall_detector_.get_earliest_send_time(now), subscriber.opening_time);
  notice.set_origin_time_ns(feed::encode_origin_time(origin_time, now));
  reporter_.report_notice(id, notice);
}

void Dispatcher::handle_writable(SubscriberId id) {
  const auto entry = subscribers_.find(id);
  if (entry != subscribers_.end()) send_pending_events(id, entry->second);
}

void Dispatcher::remove_subscriber(SubscriberId id) {
  pending_admissions_.erase(id);
  if (subscribers_.erase(id) == 0) return;
  notified_ids_.erase(id);
  offered_ids_.erase(id);
  past_epochs_.remove_subscriber(id);
  reporter_.report_detached(id);
}

void Dispatcher::set_source_address(const map::IpAddress& address) {
  // A host with several interfaces reaches each relay from another address.
  constexpr size_t kMaxSourceAddressCount = 16;
  if (!source_addresses_.empty() && source_addresses_.back() == address) return;
  std::erase(source_addresses_, address);
  if (source_addresses_.size() == kMaxSourceAddressCount) source_addresses_.erase(source_addresses_.begin());
  source_addresses_.push_back(address);
  remove_former_addresses();
  if (readers_.get_reader_count() == 0) return;
  for (auto& [id, subscriber] : subscribers_) subscriber.reader.set_agent_addresses(source_addresses_);
  const SubscriberIds ids = readers_.list_readers();
  start_generation();
  reauthorize_subscribers(ids, epoch_->state);
  send_all_pending_events();
}

// Call it before each decision. An address that the host has given up may now be another machine's.
void Dispatcher::remove_former_addresses() {
  const map::IpAddress current_address = source_addresses_.back();
  const auto is_former = [&](const map::IpAddress& address) {
    return address != current_address && !environment_.is_local_address(address);
  };
  if (std::erase_if(source_addresses_, is_former) == 0) return;
  for (auto& [id, subscriber] : subscribers_) subscriber.reader.set_agent_addresses(source_addresses_);
}

void Dispatcher::handle_epoch(const feed::VerifiedEpochPtr& epoch) {
  const bool changes_interest =
      !epoch_ || get_interest_id(epoch->state.interest) != get_interest_id(epoch_->state.interest);
  const bool repeats_epoch = epoch_ && epoch->state.epoch == epoch_->state.epoch;
  const SubscriberIds ids =
      epoch->delta && !changes_interest ? readers_.find_affected_readers(*epoch->delta) : readers_.list_readers();
  const bool may_change_access = !ids.empty();
  if (may_change_access) {
    remove_former_addresses();
    // A departed reader whose records the interest omits counts as unauthorized, because its fence would go unnoticed.
    const bool starts_filter = epoch->state.interest && !epoch_->state.interest;
    if (starts_filter || readers_.has_unauthorized_reader(ids, epoch->state.records, host_)) start_generation();
    reauthorize_subscribers(ids, epoch->state);
  }
  const bool is_new_generation = environment_.publish_epoch(epoch);
  if (is_new_generation) leave_generation();
  epoch_ = epoch;
  if (!epoch->delta && !repeats_epoch) recent_hashes_.clear();
  if (!repeats_epoch) recent_hashes_.emplace_back(epoch->state.epoch, to_digest(epoch->state.hash));
  if (recent_hashes_.size() > kRecentHashCount) recent_hashes_.pop_front();

  const bool has_new_revocations = may_change_revocations(*epoch);
  if (has_new_revocations) {
    for (auto& [id, subscriber] : subscribers_) subscriber.needs_revocations = lacks_revocations(subscriber.sections);
  }
  if (may_change_access || is_new_generation || has_new_revocations) send_all_pending_events();
  if (!repeats_epoch) send_epoch_events();
  if (changes_interest && epoch->state.interest) schedule_interest_update();
  if (!pending_admissions_.empty()) decide_applications();
}

void Dispatcher::handle_cached_epoch(const feed::VerifiedEpochPtr& epoch) {
  interest_policy_.record_cached_map(epoch->state, environment_.get_time());
  handle_epoch(epoch);
}

void Dispatcher::record_activity() {
  const feed::TimePoint now = environment_.get_time();
  stall_detector_.record_activity(now);
  if (now >= interest_update_time_) environment_.schedule_timer(now);
}

void Dispatcher::schedule_interest_update() {
  interest_update_time_ = environment_.get_time();
  environment_.schedule_timer(interest_update_time_);
}

void Dispatcher::update_interest() {
  const feed::TimePoint now = environment_.get_time();
  if (!epoch_ || now < interest_update_time_) return;
  interest_update_time_ = now + kInterestUpdateInterval;
  InterestPolicy::Needs needs;
  for (const auto& [id, subscriber] : subscribers_) {
    const feed::Identity& identity = subscriber.reader.identity;
    needs.needs_whole_map |=
        takes_whole_map(identity, subscriber.sections) || awaits_whole_map(epoch_->state, subscriber.reader, host_);
    if (!identity.is_daemon()) needs.attached_client_names.push_back(identity.name);
  }
  for (const auto& [id, admission] : pending_admissions_) {
    const Reader& reader = admission.application.reader;
    if (!reader.identity.is_daemon() && map::is_valid_name(reader.identity.name))
      needs.applicant_names.push_back(reader.identity.name);
    needs.needs_whole_map |= awaits_whole_map(epoch_->state, reader, host_);
  }
  InterestPtr interest = interest_policy_.choose_interest(needs, epoch_->state, now);
  if (std::exchange(requested_interest_id_, get_interest_id(interest)) != requested_interest_id_)
    environment_.request_interest(std::move(interest));
}

void Dispatcher::handle_confirmation(feed::TimePoint time) {
  const feed::TimePoint now = environment_.get_time();
  const bool has_changed_staleness = feed::is_stale(confirmation_time_, now) != feed::is_stale(time, now);
  confirmation_time_ = time;
  highest_confirmation_time_ = std::max(highest_confirmation_time_, time);
  environment_.publish_confirmation(time);
  if (has_changed_staleness) {
    for (auto& [id, subscriber] : subscribers_) subscriber.needs_staleness_event = true;
    send_all_pending_events();
  }
  decide_applications();
}

void Dispatcher::handle_feed_start() {
  reporter_.discard_reports();
  for (auto& [id, subscriber] : subscribers_) {
    reporter_.report_attached(id, subscriber.reader, subscriber.connected_at_ms);
    subscriber.reported_epoch = 0;
  }
  if (pending_admissions_.empty()) return;
  environment_.request_confirmation();
  // Their queries have ended with the previous feed.
  for (auto& [id, admission] : pending_admissions_) admission.query_time.reset();
  environment_.schedule_timer(environment_.get_time());
}

void Dispatcher::handle_verdict(const pb::AccessVerdict& verdict) {
  const auto entry = pending_admissions_.find(verdict.id());
  if (entry == pending_admissions_.end()) return;
  entry->second.refusal = verdict.refusal();
  decide_applications();
}

// The subscriber stays in `readers_`, so the epoch of its fence starts a new generation.
void Dispatcher::handle_denial(const pb::SessionDenial& denial) {
  if (subscribers_.contains(denial.id())) disconnect_subscriber(denial.id(), feed::decode_session_denial(denial));
}

void Dispatcher::set_credential(const std::string& credential) {
  if (std::exchange(credential_, credential) == credential) return;
  for (auto& [id, subscriber] : subscribers_) subscriber.needs_credential = true;
  send_all_pending_events();
}

void Dispatcher::handle_barrier(EpochNumber epoch) {
  barrier_epoch_ = std::max(barrier_epoch_, epoch);
  for (auto& [id, subscriber] : subscribers_) report_held_epoch(id, subscriber);
}

// The controller repeats a request that does not fit in the socket.
void Dispatcher::request_beacon(DaemonId daemon_id) {
  pb::AttachmentEvent event;
  event.set_beacon_request(true);
  for (const auto& [id, subscriber] : subscribers_) {
    const feed::Identity& identity = subscriber.reader.identity;
    if (identity.daemon_id == daemon_id && feed::can_request_beacon(epoch_->state.records, identity))
      environment_.try_send_event(id, event);
  }
}

// Admission requires that the agent has the epoch of the hello. A confirmation since then covers any earlier process.
void Dispatcher::append_daemon_proofs(pb::PositionReport& report) const {
  for (const auto& [id, subscriber] : subscribers_) {
    const bool is_reliable = subscriber.has_reliable_mark || highest_confirmation_time_ >= subscriber.opening_time;
    if (subscriber.reader.identity.is_daemon() && is_reliable && !environment_.is_peer_closed(id))
      report.add_daemon_proofs(subscriber.reader.proof.SerializeAsString());
  }
}

void Dispatcher::handle_history_page(const PastEpochQueue::Answer& answer) {
  for (const SubscriberId id : past_epochs_.handle_answer(answer)) handle_writable(id);
}

void Dispatcher::handle_timer() {
  decide_applications();
  update_interest();
  past_epochs_.forward_requests();
  reporter_.handle_timer();
}

void Dispatcher::decide_applications() {
  // The first epoch calls this function again.
  if (!epoch_ || pending_admissions_.empty()) return;
  remove_former_addresses();
  const feed::TimePoint now = environment_.get_time();
  for (auto entry = pending_admissions_.begin(); entry != pending_admissions_.end();) {
    const feed::TimePoint hello_time = entry->second.hello_time;
    Application& application = entry->second.application;
    application.reader.set_agent_addresses(source_addresses_);
    if (try_await_records(application.reader)) {
      ++entry;
      continue;
    }
    // A refusal needs the later barrier: the subscriber may have received a grant or an epoch since its opening.
    const bool is_confirmed = confirmation_time_ >= hello_time ||
                              (confirmation_time_ >= application.opening_time && decide_admission(application, true));
    const feed::TimePoint deadline = std::max(hello_time + kAdmissionDelay, confirmation_time_ + feed::kMaxFreshAge);
    if (!is_confirmed && now < deadline) environment_.schedule_timer(deadline);
    if (!is_confirmed && (now < deadline || try_await_verdict(entry->first, entry->second))) {
      ++entry;
      continue;
    }
    const auto node = pending_admissions_.extract(entry++);
    const SubscriberId id = node.key();
    const std::string refusal = is_confirmed ? "" : node.mapped().refusal.value_or("");
    const Result<SectionMask> sections =
        refusal.empty() ? decide_admission(application, is_confirmed) : Error{ErrorCode::kUnavailable, refusal};
    if (!sections) {
      environment_.close_connection(id, sections.error());
      continue;
    }
    if (readers_.get_reader_count() >= subscribers_.size() + kMaxDepartedReaderCount) {
      start_generation();
      send_all_pending_events();
    }
    Subscriber& subscriber =
        subscribers_[id] = {application.reader, application.connected_at_ms,
                            std::min(application.opening_time, hello_time), *sections, application.has_reliable_mark};
    subscriber.requests_generations = application.requests_generations;
    schedule_interest_update();
    reporter_.report_attached(id, subscriber.reader, subscriber.connected_at_ms);
    send_pending_events(id, subscriber);
  }
}

bool Dispatcher::try_await_records(const Reader& reader) {
  if (!environment_.is_connected() || !awaits_records(epoch_->state, reader, host_)) return false;
  if (requested_interest_id_ == get_interest_id(epoch_->state.interest)) schedule_interest_update();
  return true;
}

bool Dispatcher::try_await_verdict(SubscriberId id, PendingAdmission& admission) {
  if (admission.refusal) return false;
  const feed::TimePoint now = environment_.get_time();
  if (!admission.query_time) {
    if (!environment_.is_connected() || !decide_admission(admission.application, /*is_confirmed=*/false)) return false;
    admission.query_time = now;
    const Reader& reader = admission.application.reader;
    pb::SubscriberRequest request;
    *request.mutable_access_query() =
        feed::encode_access_query(reader.identity, epoch_->state.epoch, reader.agent_addresses);
    request.mutable_access_query()->set_id(id);
    environment_.send_request(std::move(request));
  }
  const feed::TimePoint deadline = *admission.query_time + feed::kAgentVerdictTimeout;
  if (now < deadline) environment_.schedule_timer(deadline);
  return now < deadline;
}

Result<SectionMask> Dispatcher::decide_admission(const Application& application, bool is_confirmed) const {
  Result<SectionMask> sections = authorize_reader(epoch_->state, application.reader, host_, kPublishedSections);
  if (!sections && !is_confirmed) {
    return Error{ErrorCode::kUnavailable, fmt::format("the agent's map is stale, and in its epoch {}, {}",
                                                      epoch_->state.epoch, sections.error().message)};
  }
  if (!sections) return sections;
  if (const Status status = check_held_epoch(application, is_confirmed); !status) return status.error();
  return sections;
}

Status Dispatcher::check_held_epoch(const Application& application, bool is_confirmed) const {
  const EpochNumber epoch = epoch_->state.epoch;
  if (application.held_epoch > epoch) {
    return Error{is_confirmed ? ErrorCode::kHashMismatch : ErrorCode::kUnavailable,
                 fmt::format("the subscriber holds epoch {}, but the {} newest is {}", application.held_epoch,
                             is_confirmed ? "cluster's" : "stale agent's", epoch)};
  }
  const auto entry = std::ranges::find(recent_hashes_, application.held_epoch, &std::pair<EpochNumber, Digest>::first);
  if (application.held_hash.empty() || entry == recent_hashes_.end() ||
      to_view(entry->second) == application.held_hash) {
    return {};
  }
  return Error{ErrorCode::kHashMismatch,
               fmt::format("the subscriber's hash of epoch {} is not the cluster's", application.held_epoch)};
}

void Dispatcher::reauthorize_subscribers(const SubscriberIds& ids, const EpochState& state) {
  for (const SubscriberId id : ids) {
    const auto entry = subscribers_.find(id);
    if (entry == subscribers_.end()) continue;
    Subscriber& subscriber = entry->second;
    const Result<SectionMask> sections = authorize_reader(state, subscriber.reader, host_, subscriber.sections);
    if (awaits_whole_map(state, subscriber.reader, host_)) schedule_interest_update();
    if (!sections) {
      const bool is_current =
          confirmation_time_ >= subscriber.opening_time && !feed::is_stale(confirmation_time_, environment_.get_time());
      disconnect_subscriber(id, feed::make_access_loss_error(sections.error(), is_current));
    } else if (*sections != subscriber.sections) {
      if (subscriber.is_on_current_generation()) subscriber.mapped_epoch = epoch_->state.epoch;
      subscriber.sections = *sections;
      subscriber.needs_generation = true;
    }
  }
}

void Dispatcher::start_generation() {
  environment_.start_generation();
  readers_.clear();
  leave_generation();
}

// send_all_pending_events() must follow before the next epoch. `readers_` remains, because a generation that the store
// starts by itself goes on writing to the files of the sections that it has not compacted.
void Dispatcher::leave_generation() {
  for (auto& [id, subscriber] : subscribers_) {
    if (subscriber.is_on_current_generation()) subscriber.mapped_epoch = epoch_->state.epoch;
    subscriber.needs_generation = true;
  }
}

void Dispatcher::disconnect_subscriber(SubscriberId id, const Error& reason) {
  remove_subscriber(id);
  environment_.close_connection(id, reason);
}

// One generation at a time is in transit, so a paused subscriber keeps at most two in memory. Waiting for a request
// costs a round trip, during which epoch events are skipped, so that happens only while many generations are unread.
bool Dispatcher::try_transfer_generation(SubscriberId id, Subscriber& subscriber) {
  if (subscriber.offered_epoch || subscriber.transfer == Transfer::kAnnounced) return false;
  if (subscriber.transfer == Transfer::kUnannounced && subscriber.requests_generations &&
      offered_ids_.size() >= environment_.get_max_unread_generation_count()) {
    pb::AttachmentEvent event;
    event.set_generation_ready(true);
    if (environment_.try_send_event(id, event)) subscriber.transfer = Transfer::kAnnounced;
    return false;
  }
  if (!environment_.try_send_generation(id, subscriber.sections)) return false;
  subscriber.transfer = Transfer::kUnannounced;
  offered_ids_.insert(id);
  return true;
}

void Dispatcher::send_pending_events(SubscriberId id, Subscriber& subscriber) {
  if (subscriber.needs_generation) {
    const bool is_sent = try_transfer_generation(id, subscriber);
    // A subscriber that must wait joins the set all the same, so that its fence is noticed.
    readers_.add_reader(id, subscriber.reader, is_sent ? subscriber.sections : 0);
    if (!is_sent) return;
    CHECK_INVARIANT(static_cast<bool>(authorize_reader(epoch_->state, subscriber.reader, host_, subscriber.sections)));
    subscriber.needs_generation = false;
    subscriber.offered_epoch = epoch_->state.epoch;
    subscriber.needs_revocations = lacks_revocations(subscriber.sections);
  }
  if (subscriber.needs_revocations) {
    pb::AttachmentEvent event;
    *event.mutable_revocations() = encode_revocations(epoch_->state);
    subscriber.needs_revocations = !environment_.try_send_event(id, event);
  }
  if (subscriber.needs_epoch_event) {
    subscriber.announced_epoch = epoch_->state.epoch;
    subscriber.needs_epoch_event = !environment_.try_send_event(id, make_epoch_event(nullptr, subscriber.sections));
  }
  pb::AttachmentEvent event;
  if (subscriber.needs_credential) {
    event.set_credential(credential_);
    subscriber.needs_credential = !environment_.try_send_event(id, event);
  }
  if (subscriber.needs_staleness_event) {
    event.set_staleness_changed(true);
    subscriber.needs_staleness_event = !environment_.try_send_event(id, event);
  }
  if (subscriber.needs_clock_event) {
    event.set_clock_ns(environment_.get_time().time_since_epoch().count());
    subscriber.needs_clock_event = !environment_.try_send_event(id, event);
  }
  while (try_send_past_epoch(id)) past_epochs_.pop_answer(id);
}

void Dispatcher::send_all_pending_events() {
  for (auto& [id, subscriber] : subscribers_) send_pending_events(id, subscriber);
}

void Dispatcher::send_epoch_events() {
  std::map<SectionMask, pb::AttachmentEvent> events;
  for (const SubscriberId id : notified_ids_) {
    Subscriber& subscriber = subscribers_.at(id);
    subscriber.needs_epoch_event |= subscriber.needs_generation;
    if (subscriber.needs_epoch_event || subscriber.announced_epoch == epoch_->state.epoch) continue;
    const auto [event, is_new] = events.try_emplace(subscriber.sections);
    if (is_new) event->second = make_epoch_event(epoch_->delta ? &*epoch_->delta : nullptr, subscriber.sections);
    subscriber.needs_epoch_event = !environment_.try_send_event(id, event->second);
  }
}

pb::AttachmentEvent Dispatcher::make_epoch_event(const Delta* delta, SectionMask sections) const {
  pb::AttachmentEvent event;
  event.mutable_epoch()->set_roots(environment_.encode_roots());
  if (delta != nullptr)
    *event.mutable_epoch()->mutable_delta() = filter_delta(delta->to_message(), epoch_->state.digests, sections);
  return event;
}

bool Dispatcher::try_send_past_epoch(SubscriberId id) {
  const PastEpochQueue::Delivery* delivery = past_epochs_.peek_answer(id);
  if (delivery == nullptr) return false;
  pb::AttachmentEvent event;
  *event.mutable_history_page() = *delivery->answer;
  *event.mutable_history_page()->mutable_query() = delivery->query;
  *event.mutable_indexed_epochs() = environment_.encode_indexed_epochs();
  return environment_.try_send_event(id, event);
}

// A subscriber that gives up on the agent closes its socket before it reads the store for the last time. If the socket
// is still open now, that read will therefore return `held_epoch` or a later one.
void Dispatcher::report_held_epoch(SubscriberId id, Subscriber& subscriber) {
  if (!subscriber.reader.identity.is_daemon() || subscriber.reported_epoch >= barrier_epoch_) return;
  const EpochNumber held_epoch = subscriber.is_on_current_generation() ? epoch_->state.epoch : subscriber.mapped_epoch;
  if (held_epoch <= subscriber.reported_epoch || environment_.is_peer_closed(id)) return;
  subscriber.reported_epoch = held_epoch;
  reporter_.report_held_epoch(id, held_epoch);
}

}  // namespace clustermap::agent
