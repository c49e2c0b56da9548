#include "controller/capacity_guard.h"

#include <random>

#include "base/evidence.h"
#include "base/record_format.h"
#include "map/keys.h"
#include "map/placement_inputs.h"

namespace clustermap::controller {
namespace {

constexpr size_t kMaxQueryCount = 8192;
constexpr size_t kMaxBoundTaskSize = 256;  // In requests.
constexpr size_t kMaxChangedKeyCount = 100'000;
constexpr ServiceTime kCommandTimeout{60'000};
// How long a turn waits for a permit to be applied. The command may never be, as if it repeats a request id.
constexpr ServiceTime kApplyTimeout{200};
// The same before the finalization of release 0.7, whose module is the first that rejects an overtaken permit.
constexpr ServiceTime kUnverifiedApplyTimeout{3000};
// While the bound has been busy for longer, as when it places all PGs, requests take turns.
constexpr ServiceTime kMaxBoundDelay{100};
constexpr char kQuarantineRisk[] = "a quarantined record prevents the check of capacity";

uint64_t generate_guard_id() { return uint64_t{std::random_device()()} << 32 | std::random_device()() | 1; }

bool is_undecodable(const RecordReader& records, std::string_view key) {
  const std::optional<std::string_view> value = records.find_record(key);
  if (!value) return false;
  if (key.starts_with(map::kDaemonPrefix)) return map::decode_record<fb::Daemon>(*value) == nullptr;
  if (key.starts_with(map::kPoolPrefix)) return map::decode_record<fb::Pool>(*value) == nullptr;
  return key.starts_with(map::kOverridePrefix) && map::decode_record<fb::Override>(*value) == nullptr;
}

}  // namespace

CapacityGuard::CapacityGuard(net::EventLoop& loop, const EpochState& state)
    : state_(state), guard_id_(generate_guard_id()), bound_thread_(loop), projection_thread_(loop) {}

void CapacityGuard::add_epoch(const std::optional<std::vector<std::string_view>>& changed_keys) {
  const map::CapacityState previous = std::exchange(capacity_state_, map::read_capacity_state(state_.records));
  if (model_ == nullptr) return;
  if (!changed_keys || capacity_state_.generation != previous.generation ||
      (turn_ == Turn::kAwaitingOwnPermit && capacity_state_.move_index != previous.move_index)) {
    awaited_writes_.clear();
  }
  if (!changed_keys || (changed_keys_ && changed_keys_->size() > kMaxChangedKeyCount)) changed_keys_.reset();
  has_new_inputs_ |= !changed_keys || capacity_state_.move_index != previous.move_index;
  for (const std::string_view key : changed_keys ? std::span(*changed_keys) : std::span<const std::string_view>()) {
    if (changed_keys_ && map::is_placement_key(key) && !key.starts_with(map::kActingGroupPrefix))
      changed_keys_->emplace_back(key);
    const auto entry = awaited_writes_.find(key);
    if (entry == awaited_writes_.end()) continue;
    // An epoch shows only the last write of a key.
    std::vector<AwaitedWrite>& writes = entry->second;
    const auto applied = std::ranges::find_if(writes, [&](const AwaitedWrite& write) {
      return !map::may_move_data(key, state_.records.find_record(key), write.value);
    });
    if (applied != writes.end()) writes.erase(writes.begin(), applied + 1);
    if (writes.empty()) awaited_writes_.erase(entry);
  }
  start_work();
}

void CapacityGuard::advance_time(std::shared_ptr<const UsageModel> model, ServiceTime now, int64_t cluster_time_ms) {
  // Without stored sizes, the first reports must arrive.
  if (model != nullptr && !model->is_complete && model->daemons.empty()) model = nullptr;
  has_new_inputs_ |= model != model_;
  if (model_ == nullptr) changed_keys_.reset();
  model_ = std::move(model);
  cluster_time_ms_ = cluster_time_ms;
  if (std::exchange(now_, now) != now) {
    const auto is_expired = [now](const auto& entry) { return entry.deadline <= now; };
    std::erase_if(awaited_writes_, [&](const auto& entry) { return is_expired(entry.second.back()); });
    if (judgement_deadline_ && *judgement_deadline_ <= now) *is_cancelled_ = true;
    for (Queue* queue : {&shared_requests_, &exclusive_requests_, &previews_}) {
      while (!queue->empty() && is_expired(queue->front())) {
        const Request request = std::move(queue->front());
        queue->pop_front();
        request.on_answer(std::nullopt);
      }
    }
  }
  start_work();
}

void CapacityGuard::clear_requests() {
  if (model_ == nullptr && shared_requests_.empty() && exclusive_requests_.empty() && previews_.empty()) return;
  model_.reset();
  guard_id_ = generate_guard_id();
  turn_ = Turn::kNone;
  awaited_writes_.clear();
  is_projection_prepared_ = false;
  *is_cancelled_ = true;
  bound_thread_.run_task([this] { return (bound_ = {}, true); }, [](bool) {});
  projection_thread_.run_task([this] { return (projection_ = {}, true); }, [](bool) {});
  for (Queue* queue : {&shared_requests_, &exclusive_requests_, &previews_}) {
    for (const Request& request : std::exchange(*queue, {})) request.on_answer(std::nullopt);
  }
}

bool CapacityGuard::needs_verdicts() const {
  return is_suspended_ || model_ == nullptr || !model_->is_complete || model_->exceeds_pg_limit ||
         std::ranges::any_of(model_->pools,
                             [this](const auto& entry) { return model_->find_pool(entry.first) != nullptr; });
}

void CapacityGuard::answer_query(const pb::ControllerQuery& query,
                                 std::function<void(pb::ControllerAnswer)> on_answer) {
  if (open_query_ids_.size() >= kMaxQueryCount || !open_query_ids_.insert(query.query_id()).second) return;
  auto send_answer = [this, query_id = query.query_id(),
                      on_answer = std::move(on_answer)](const std::optional<Answer>& answer) {
    open_query_ids_.erase(query_id);
    if (!answer) return;
    pb::ControllerAnswer message;
    message.set_query_id(query_id);
    if (!answer->risk.empty()) message.add_risks(answer->risk);
    message.set_evidence(answer->evidence);
    on_answer(std::move(message));
  };
  Queue& queue = query.is_preview()              ? previews_
                 : query.forced_writes().empty() ? shared_requests_
                                                 : exclusive_requests_;
  add_request(queue, {.query = query, .on_answer = std::move(send_answer), .deadline = now_ + abi::kEvidenceLifetime});
}

void CapacityGuard::judge_command(std::function<Writes()> list_writes, bool is_preview, AnswerHandler on_answer) {
  Request request{{}, std::move(list_writes), std::move(on_answer), now_ + kCommandTimeout};
  request.query.set_is_preview(is_preview);
  add_request(is_preview ? previews_ : exclusive_requests_, std::move(request));
}

void CapacityGuard::end_turn(uint64_t turn_number) {
  if (turn_ != Turn::kAwaitingOwnPermit || turn_number != turn_number_) return;
  awaited_writes_.clear();
  start_work();
}

void CapacityGuard::add_request(Queue& queue, Request request) {
  if (is_suspended_) {
    const auto is_repair = [this](const pb::Write& write) { return is_undecodable(state_.records, write.key()); };
    return request.on_answer(std::ranges::any_of(request.query.writes(), is_repair)
                                 ? Answer{.evidence = encode_exclusive_permit(capacity_state_.move_index)}
                                 : Answer{kQuarantineRisk});
  }
  add_to_queue(queue, std::move(request));
  start_work();
}

// The leader may be holding other changes of placement for a repeated request, so it goes first.
void CapacityGuard::add_to_queue(Queue& queue, Request request) {
  const auto is_first_attempt = [](const Request& other) { return !other.query.is_repeated(); };
  const auto position = is_first_attempt(request) ? queue.end() : std::ranges::find_if(queue, is_first_attempt);
  queue.insert(position, std::move(request));
}

CapacityGuard::Queue::iterator CapacityGuard::find_ready_request(Queue& queue) const {
  return std::ranges::find_if(queue, [this](const Request& request) {
    return request.query.min_epoch() <= state_.epoch && (!request.needs_reports || model_->is_complete);
  });
}

void CapacityGuard::promote_shared_request(bool owns_generation) {
  const bool is_bound_late = bound_task_start_ && now_ - *bound_task_start_ > kMaxBoundDelay;
  if ((!owns_generation || is_bound_late) && turn_ == Turn::kNone && !has_ready_request(exclusive_requests_)) {
    if (const auto request = find_ready_request(shared_requests_); request != shared_requests_.end()) {
      add_to_queue(exclusive_requests_, std::move(*request));
      shared_requests_.erase(request);
    }
  }
}

void CapacityGuard::start_work() {
  if (model_ == nullptr || is_suspended_) return;
  // Placing all PGs of a cell takes 0.7 s, for which the first request of a leadership would otherwise wait.
  if (!is_projection_prepared_ && !model_->daemons.empty()) {
    is_projection_prepared_ = true;
    projection_thread_.run_task(
        [this, model = model_, records = state_.records] {
          return (projection_.prepare_placements(model, records), true);
        },
        [](bool) {});
  }
  if (turn_ == Turn::kAwaitingOwnPermit && awaited_writes_.empty()) turn_ = Turn::kNone;

  // The first exclusive permit that is applied gives this guard the generation.
  const bool owns_generation = capacity_state_.guard_id == guard_id_;
  promote_shared_request(owns_generation);
  const bool has_exclusive_request = has_ready_request(exclusive_requests_);
  if (!judgement_deadline_ && turn_ != Turn::kAwaitingEarlierPermits && has_ready_request(previews_) &&
      (is_preview_next_ || !has_exclusive_request)) {
    start_judgement(previews_);
  }
  const bool is_turn_due = turn_ == Turn::kNone && has_exclusive_request && !judgement_deadline_;
  if (!bound_task_start_ && has_record_format_6(state_.records)) {
    const bool takes_requests = owns_generation && turn_ == Turn::kNone &&
                                (are_shared_requests_next_ || !is_turn_due) && has_ready_request(shared_requests_);
    if (takes_requests || has_new_inputs_) start_bound_task(takes_requests);
  }
  if (is_turn_due && !has_bound_task_requests_) turn_ = Turn::kAwaitingEarlierPermits;
  if (turn_ != Turn::kAwaitingEarlierPermits || !awaited_writes_.empty()) return;
  turn_ = has_exclusive_request ? Turn::kJudging : Turn::kNone;
  if (has_exclusive_request) start_judgement(exclusive_requests_);
}

void CapacityGuard::start_bound_task(bool takes_requests) {
  std::vector<Request> requests;
  std::vector<Writes> writes;
  while (takes_requests && has_ready_request(shared_requests_) && requests.size() < kMaxBoundTaskSize) {
    const auto request = find_ready_request(shared_requests_);
    writes.push_back(request->query.writes());
    requests.push_back(std::move(*request));
    shared_requests_.erase(request);
  }
  bound_task_start_ = now_;
  has_bound_task_requests_ = takes_requests;
  has_new_inputs_ = false;
  if (takes_requests) are_shared_requests_next_ = false;
  bound_thread_.run_task(
      [this, model = model_, records = state_.records, keys = std::exchange(changed_keys_, std::vector<std::string>()),
       writes = std::move(writes), deadline_ms = cluster_time_ms_ + abi::kEvidenceLifetime.count()]() mutable {
        bound_.set_inputs(std::move(model), std::move(records), std::move(keys));
        std::vector<std::optional<std::string>> permits;
        permits.reserve(writes.size());
        for (const Writes& request_writes : writes) permits.push_back(bound_.issue_permit(request_writes, deadline_ms));
        return permits;
      },
      [this, requests = std::move(requests), guard_id = guard_id_,
       generation = capacity_state_.generation](const std::vector<std::optional<std::string>>& permits) mutable {
        bound_task_start_.reset();
        has_bound_task_requests_ = false;
        for (size_t index = 0; index < requests.size(); ++index) {
          Request& request = requests[index];
          if (guard_id != guard_id_) {
            request.on_answer(std::nullopt);
          } else if (!permits[index]) {
            add_to_queue(exclusive_requests_, std::move(request));
          } else {
            if (generation == capacity_state_.generation) await_writes(request.query.writes());
            request.on_answer(Answer{.evidence = *permits[index]});
          }
        }
        start_work();
      });
}

void CapacityGuard::start_judgement(Queue& queue) {
  const auto position = find_ready_request(queue);
  Request request = std::move(*position);
  queue.erase(position);
  if (request.list_writes) *request.query.mutable_writes() = request.list_writes();
  is_preview_next_ = !request.query.is_preview();
  judgement_deadline_ = request.deadline;
  is_cancelled_ = std::make_shared<std::atomic<bool>>(request.deadline <= now_);
  ++judgement_count_;
  auto judge = [this, model = model_, records = state_.records, query = request.query, is_cancelled = is_cancelled_] {
    return projection_.judge_change(model, records, query.forced_writes(), query.writes(),
                                    [&is_cancelled] { return is_cancelled->load(); });
  };
  projection_thread_.run_task(std::move(judge), [this, request = std::move(request), guard_id = guard_id_,
                                                 move_index = capacity_state_.move_index](const auto& verdict) mutable {
    judgement_deadline_.reset();
    guard_id == guard_id_ ? finish_judgement(std::move(request), verdict, move_index) : request.on_answer(std::nullopt);
    start_work();
  });
}

void CapacityGuard::finish_judgement(Request request, const std::optional<CapacityProjection::Verdict>& verdict,
                                     uint64_t move_index) {
  const bool is_preview = request.query.is_preview();
  if (!is_preview) {
    turn_ = Turn::kAwaitingOwnPermit;
    ++turn_number_;
    are_shared_requests_next_ = true;
  }
  if (!verdict) return request.on_answer(std::nullopt);
  if (verdict->needs_reports) {
    request.needs_reports = true;
    return add_to_queue(is_preview ? previews_ : exclusive_requests_, std::move(request));
  }
  if (is_preview || !verdict->risk.empty()) return request.on_answer(Answer{verdict->risk});
  // A permit that is stale already still makes the leader hold other changes for the next attempt.
  if (move_index == capacity_state_.move_index) await_writes(request.query.writes());
  request.on_answer(Answer{.evidence = encode_exclusive_permit(move_index), .turn_number = turn_number_});
}

std::string CapacityGuard::encode_exclusive_permit(uint64_t move_index) const {
  abi::Claims claims;
  claims.add_claim(abi::ClaimKind::kMoveIndex, move_index);
  claims.add_claim(abi::ClaimKind::kGuardId, guard_id_);
  return claims.encode();
}

// A request is applied whole, so one of its writes stands for all.
void CapacityGuard::await_writes(const Writes& writes) {
  const auto write = std::ranges::find_if(writes, [this](const pb::Write& candidate) {
    return map::may_move_data(candidate.key(), state_.records.find_record(candidate.key()),
                              get_written_value(candidate));
  });
  if (write == writes.end()) return;
  const ServiceTime timeout = has_record_format_6(state_.records) ? kApplyTimeout : kUnverifiedApplyTimeout;
  awaited_writes_[write->key()].push_back({std::optional<std::string>(get_written_value(*write)), now_ + timeout});
}

}  // namespace clustermap::controller
