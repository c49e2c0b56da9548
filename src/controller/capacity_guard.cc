#include "controller/capacity_guard.h"

#include <fmt/format.h>

#include "base/evidence.h"
#include "controller/join_names.h"
#include "map/keys.h"
#include "map/placement_inputs.h"
#include "protocol/epoch_codec.h"

namespace clustermap::controller {
namespace {

constexpr size_t kMaxQueryCount = 8192;
constexpr ServiceTime kSummaryLifetime{30'000};
// A summary has 11 bytes for each daemon, and shares its connections with the log.
constexpr size_t kSummaryDaemonsPerSecond = 4000;
// Commands that do not fit use at most a quarter of the thread's time.
constexpr int kIdleTimeFactor = 3;
constexpr char kQuarantineRisk[] = "a quarantined record prevents the check of capacity";

bool is_undecodable(const RecordReader& records, std::string_view key) {
  const std::optional<std::string_view> value = records.find_record(key);
  if (!value) return false;
  if (key.starts_with(map::kDaemonPrefix)) return map::decode_record<fb::Daemon>(*value) == nullptr;
  if (key.starts_with(map::kPoolPrefix)) return map::decode_record<fb::Pool>(*value) == nullptr;
  return key.starts_with(map::kOverridePrefix) && map::decode_record<fb::Override>(*value) == nullptr;
}

}  // namespace

void CapacityGuard::add_epoch(const std::optional<std::vector<std::string_view>>& changed_keys) {
  const auto is_superseded = [this](const auto& entry) {
    const std::optional<std::string_view> value = state_.records.find_record(entry.first);
    const std::optional<std::string>& replaced_value = entry.second.replaced_value;
    return value.has_value() != replaced_value.has_value() || map::may_move_data(entry.first, replaced_value, value);
  };
  if (!changed_keys) {
    std::erase_if(reservations_, is_superseded);
  } else if (!reservations_.empty()) {
    for (const std::string_view key : *changed_keys) {
      const auto entry = reservations_.find(key);
      if (entry != reservations_.end() && is_superseded(*entry)) reservations_.erase(entry);
    }
  }
  start_judgement();
}

void CapacityGuard::advance_time(std::shared_ptr<const UsageModel> model, ServiceTime now) {
  if (std::exchange(analyzed_model_, model) != model) model_ = add_inherited_daemons(std::move(model));
  now_ = now;
  prepare_projection();
  for (; !gateway_requests_.empty() && gateway_requests_.front().deadline <= now; gateway_requests_.pop_front())
    open_query_ids_.erase(gateway_requests_.front().query.query_id());
  start_judgement();
}

// A disk keeps its size and its data while its daemon is down. A replacement resets `fullness`.
std::shared_ptr<const UsageModel> CapacityGuard::add_inherited_daemons(std::shared_ptr<const UsageModel> model) {
  if (model == nullptr || !model->is_complete) return model;
  if (const auto summary = std::exchange(summary_, nullptr)) inherited_daemons_ = summary->daemons;
  absl::erase_if(inherited_daemons_, [&](const auto& entry) {
    if (model->daemons.contains(entry.first)) return true;
    const auto* daemon = map::find_decoded<fb::Daemon>(state_.records, map::make_daemon_key(entry.first));
    return daemon == nullptr || daemon->fullness() == fb::Fullness::Unreported;
  });
  if (inherited_daemons_.empty()) return model;
  auto extended_model = std::make_shared<UsageModel>(*model);
  extended_model->daemons.insert(inherited_daemons_.begin(), inherited_daemons_.end());
  return extended_model;
}

// Placing all PGs of a cell takes 0.7 s, for which the first request of a leadership would otherwise wait.
void CapacityGuard::prepare_projection() {
  if (is_prepared_ || is_suspended_ || model_ == nullptr || model_->daemons.empty()) return;
  is_prepared_ = true;
  background_.run_task([this, records = state_.records] { return (projection_.prepare_placements(records), true); },
                       [](bool) {});
}

void CapacityGuard::clear_requests(ServiceTime now) {
  now_ = now;
  if (model_ == nullptr && open_query_ids_.empty() && commands_.empty()) return;
  if (const auto model = std::exchange(model_, nullptr); model != nullptr && model->is_complete)
    set_summary(encode_summary(*model), now);
  analyzed_model_.reset();
  gateway_requests_.clear();
  command_requests_.clear();
  open_query_ids_.clear();
  reservations_.clear();
  commands_.clear();
  ++term_;
  is_prepared_ = false;
  background_.run_task([this] { return (projection_ = {}, true); }, [](bool) {});
}

void CapacityGuard::set_summary(const pb::UsageSummary& summary, ServiceTime now) {
  if (model_ != nullptr && model_->is_complete) return;
  summary_ = std::make_shared<const UsageModel>(decode_summary(summary));
  summary_time_ = now;
}

std::optional<pb::UsageSummary> CapacityGuard::take_summary() {
  if (model_ == nullptr || !model_->is_complete || model_->daemons.empty() ||
      now_ < summary_time_ + std::chrono::seconds(model_->daemons.size() / kSummaryDaemonsPerSecond)) {
    return std::nullopt;
  }
  summary_time_ = now_;
  return encode_summary(*model_);
}

std::shared_ptr<const UsageModel> CapacityGuard::select_model() const {
  if (model_ != nullptr && model_->is_complete) return model_;
  return now_ - summary_time_ < kSummaryLifetime ? summary_ : nullptr;
}

void CapacityGuard::answer_query(const pb::ControllerQuery& query,
                                 std::function<void(pb::ControllerAnswer)> on_answer) {
  if (open_query_ids_.size() >= kMaxQueryCount || !open_query_ids_.insert(query.query_id()).second) return;
  const auto send_answer = [this, query_id = query.query_id(),
                            on_answer = std::move(on_answer)](const std::string& risk) {
    open_query_ids_.erase(query_id);
    pb::ControllerAnswer answer;
    answer.set_query_id(query_id);
    if (!risk.empty()) answer.add_risks(risk);
    on_answer(std::move(answer));
  };
  if (is_suspended_) {
    const auto is_repair = [this](const pb::Write& write) { return is_undecodable(state_.records, write.key()); };
    return send_answer(std::ranges::any_of(query.writes(), is_repair) ? "" : kQuarantineRisk);
  }
  gateway_requests_.push_back({query, send_answer, now_ + abi::kEvidenceLifetime, query.is_preview()});
  start_judgement();
}

// A permitted command is normally applied within a second or two. One that the module rejects stays due.
bool CapacityGuard::is_command_due(const CommandState& state) const {
  if (state.is_queued || !state.verdict_time) return !state.is_queued;
  if (state.risk.empty()) return now_ >= *state.verdict_time + abi::kEvidenceLifetime / 2;
  return command_requests_.empty() && now_ >= command_resume_time_;
}

void CapacityGuard::set_commands(CommandKind kind, const std::vector<PlannedCommand>& commands) {
  Commands& entry = commands_[kind];
  auto previous_states = std::exchange(entry.states, {});
  entry.bodies.clear();
  const std::shared_ptr<const UsageModel> model = select_model();
  Queue requests;
  for (const PlannedCommand& command : commands) {
    entry.bodies.push_back(command.body);
    auto previous = previous_states.extract(command.body);
    CommandState& state = entry.states[command.body] =
        previous ? std::move(previous.mapped()) : CommandState{command.subject};
    // Without reports there is nothing to judge.
    const bool needs_verdict = !command.key.empty() && !(model != nullptr && model->daemons.empty());
    if (!needs_verdict || is_suspended_) state = {command.subject, now_, needs_verdict ? kQuarantineRisk : ""};
    if (is_suspended_ || !is_command_due(state)) continue;
    state.is_queued = true;
    const auto record_verdict = [this, kind, body = command.body](const std::string& risk) {
      const auto found = commands_[kind].states.find(body);
      if (found == commands_[kind].states.end()) return;
      found->second = {found->second.subject, now_, risk};
      has_new_permission_ |= risk.empty();
    };
    requests.push_back({.on_verdict = record_verdict, .body = command.body});
    pb::Write& write = *requests.back().query.add_writes();
    write.set_key(command.key);
    write.set_value(command.value);
  }
  // A command that is no longer due must not be reserved.
  std::erase_if(command_requests_, [&](const Request& request) { return previous_states.contains(request.body); });
  std::ranges::move(requests, std::back_inserter(command_requests_));
  start_judgement();
}

CommandBodies CapacityGuard::list_permitted_commands(CommandKind kind) const {
  CommandBodies bodies;
  const auto entry = commands_.find(kind);
  if (entry == commands_.end()) return bodies;
  std::ranges::copy_if(entry->second.bodies, std::back_inserter(bodies), [&](const std::string& body) {
    const CommandState& state = entry->second.states.at(body);
    return state.risk.empty() && state.verdict_time && now_ < *state.verdict_time + abi::kEvidenceLifetime;
  });
  return bodies;
}

std::vector<pb::ReplicaStatus::Warning> CapacityGuard::list_warnings() const {
  std::vector<pb::ReplicaStatus::Warning> warnings;
  for (const auto& [kind, commands] : commands_) {
    std::vector<std::string> subjects;
    std::string_view risk;
    for (const std::string& body : commands.bodies) {
      const CommandState& state = commands.states.at(body);
      if (state.risk.empty()) continue;
      if (subjects.empty()) risk = state.risk;
      subjects.push_back(state.subject);
    }
    if (subjects.empty()) continue;
    const bool is_mark_out = kind == CommandKind::kMarkOut;
    pb::ReplicaStatus::Warning& warning = warnings.emplace_back();
    warning.set_code(is_mark_out ? "mark_out_held" : "pool_step_held");
    warning.set_message(fmt::format("{} {} is held back, because {}",
                                    is_mark_out ? "the mark-out of daemons" : "the split or conversion of pools",
                                    join_names(subjects), risk));
    warning.set_remedy(is_mark_out ? "restart or replace them, add capacity to their failure domain, or delete data"
                                   : "add capacity, run `clustermapctl balance run`, or delete data");
  }
  return warnings;
}

// Returns the first request that can be judged and, unless that is separate, all others that are not and that `group`
// takes. A change of a pool or a forced write is separate, because only a judgement of its own shows what it frees.
std::vector<CapacityGuard::Request> CapacityGuard::take_requests(Queue& queue, const UsageModel& model,
                                                                 WriteGroup& group) const {
  std::vector<Request> requests;
  Queue remaining;
  const auto is_pool = [](const pb::Write& write) { return write.key().starts_with(map::kPoolPrefix); };
  for (Request& request : queue) {
    request.is_separate |=
        !request.query.forced_writes().empty() || std::ranges::any_of(request.query.writes(), is_pool);
    const bool is_ready = request.query.min_epoch() <= state_.epoch && !(request.needs_reports && model.is_summary);
    if (is_ready && (requests.empty() || !(requests.front().is_separate || request.is_separate)) &&
        group.add_writes(request.query.writes(), request.may_vary && (requests.empty() || requests.front().may_vary))) {
      requests.push_back(std::move(request));
    } else {
      remaining.push_back(std::move(request));
    }
  }
  queue = std::move(remaining);
  return requests;
}

void CapacityGuard::start_judgement() {
  if (is_judging_ || (gateway_requests_.empty() && command_requests_.empty())) return;
  const std::shared_ptr<const UsageModel> model = select_model();
  if (model == nullptr) return;
  Queue* queue = nullptr;
  std::vector<Request> requests;
  WriteGroup group;
  for (int attempt = 0; attempt < 2 && requests.empty(); ++attempt) {
    queue = (has_served_gateway_ = !has_served_gateway_) ? &gateway_requests_ : &command_requests_;
    requests = take_requests(*queue, *model, group);
  }
  if (requests.empty()) return;
  if (model->daemons.empty()) return finish_judgement(*queue, std::move(requests), group, {});

  Writes base_writes;
  std::erase_if(reservations_, [this](const auto& entry) { return entry.second.deadline <= now_; });
  CapacityProjection::Change change{
      .before = state_.records, .after = {}, .is_group = requests.size() > 1, .varied_pgs = group.list_varied_pgs()};
  for (const auto& [key, reservation] : reservations_) {
    // A request that repeats a reserved change, such as a retry, is judged again in place of it.
    if (group.contains_key(key)) continue;
    *base_writes.Add() = reservation.write;
    if (reservation.freed_bytes != nullptr &&
        std::ranges::count(change.reserved_freed_bytes, reservation.freed_bytes) == 0)
      change.reserved_freed_bytes.push_back(reservation.freed_bytes);
  }
  Writes forced_writes = requests.front().query.forced_writes();
  is_judging_ = true;
  ++judgement_count_;
  background_.run_task(
      [this, model, change = std::move(change), base_writes = std::move(base_writes),
       forced_writes = std::move(forced_writes), writes = group.list_writes(),
       highest_weights = group.list_highest_weights()]() mutable {
        apply_writes(change.before, base_writes);
        if (!forced_writes.empty()) change.before_forced_writes = change.before;
        apply_writes(change.before, forced_writes);
        change.after = change.before;
        apply_writes(change.after, writes);
        if (!highest_weights.empty()) apply_writes(change.after_highest_weights.emplace(change.after), highest_weights);
        return projection_.judge_change(model, change);
      },
      [this, queue, requests = std::move(requests), group, term = term_,
       start_time = now_](const CapacityProjection::Verdict& verdict) mutable {
        is_judging_ = false;
        if (term != term_) return;
        if (queue == &command_requests_)
          command_resume_time_ = std::max(command_resume_time_, now_) + kIdleTimeFactor * (now_ - start_time);
        finish_judgement(*queue, std::move(requests), group, verdict);
      });
}

// A group that does not fit is judged again without variants, and then one request at a time.
void CapacityGuard::finish_judgement(Queue& queue, std::vector<Request> requests, const WriteGroup& group,
                                     const CapacityProjection::Verdict& verdict) {
  if (verdict.needs_reports || (!verdict.risk.empty() && requests.size() > 1)) {
    for (Request& request : requests) {
      request.may_vary = false;
      if (!group.has_variants()) (verdict.needs_reports ? request.needs_reports : request.is_separate) = true;
    }
    queue.insert(queue.begin(), std::move_iterator(requests.begin()), std::move_iterator(requests.end()));
  } else {
    // A preview is separate, so the first request stands for all.
    if (const pb::ControllerQuery& query = requests.front().query; verdict.risk.empty() && !query.is_preview()) {
      reserve_writes(query.forced_writes(), verdict);
      reserve_writes(group.list_writes(), verdict);
    }
    for (const Request& request : requests) request.on_verdict(verdict.risk);
  }
  start_judgement();
}

void CapacityGuard::reserve_writes(const Writes& writes, const CapacityProjection::Verdict& verdict) {
  for (const pb::Write& write : writes) {
    const std::optional<std::string_view> value = state_.records.find_record(write.key());
    if (!map::may_move_data(write.key(), value, get_written_value(write))) continue;
    reservations_[write.key()] = {write, std::optional<std::string>(value), now_ + abi::kEvidenceLifetime,
                                  verdict.freed_bytes};
  }
}

}  // namespace clustermap::controller
