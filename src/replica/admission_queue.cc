#include "replica/admission_queue.h"

#include <fmt/format.h>

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;
using paxos::Duration;

// Shares of Settings::max_unresolved_commands, max_unresolved_bytes and max_unresolved_fuel.
constexpr uint64_t kFlowPercent = 75;
constexpr uint64_t kTotalPercent = 100;
constexpr uint64_t kPercentWithReserve = 125;
constexpr uint64_t kFlowReservePercent = 6;
// All flows of one priority together may queue this many times the commands and bytes of one.
constexpr uint64_t kQueueFactor = 4;
// A flow may queue one command of this size even if the others have filled the queue.
constexpr uint64_t kSmallCommandBytes = 16 << 10;
constexpr uint64_t kDefaultFuelLimit = 250'000;  // Of a command without a dry run.
// Bounds how far the leader's worker runs ahead of slower ones, in commands.
constexpr uint64_t kMinExecutedFuel = 50'000;
// Replicating, installing and sealing large writes takes many times as long as computing them.
constexpr uint64_t kExecutedFuelFactor = 16;
// A command that has waited at earlier leaders still gets this fraction of the timeout to enter the log.
constexpr int kMinWaitDivisor = 20;
constexpr uint64_t kInitialWindowSize = 32;
constexpr Duration kSweepInterval = 1s;

constexpr Duration kMaxFaultDelay = 3s;

Duration get_fault_delay(const TokenBucket& tokens, Duration now) {
  const TokenBucket::Clock::time_point time(now);
  return std::chrono::ceil<Duration>(std::max(tokens.get_ready_time(0), time) - time);
}

pb::CommandError make_fault_refusal(const std::string& principal, Duration delay) {
  const auto retry_seconds = delay / 1s + 1;
  pb::CommandError error = make_error(
      ErrorCode::kFaultRateLimited,
      fmt::format("too many commands of principal '{}' faulted after commit; see GET /v1/faults and retry in {} s",
                  principal, retry_seconds));
  error.set_retry_after_seconds(retry_seconds);
  return error;
}

}  // namespace

AdmissionQueue::Ticket::Ticket(const pb::Command& command)
    : fuel_limit_(command.fuel_limit() == 0 ? kDefaultFuelLimit : command.fuel_limit()),
      counted_fuel_(fuel_limit_),
      size_bytes_(command.body().size() + command.description().size()),
      // A dry run that ends in a conflict omits writes that the command may make in the log.
      published_bytes_(std::max<uint64_t>(command.published_bytes(), command.body().size())),
      subject_hash_(command.traits().subject_hash()),
      waits_for_placement_hold_(command.may_move_pg() && !command.is_priority()) {}

AdmissionQueue::Flow& AdmissionQueue::get_flow(const std::string& principal, bool is_priority, FaultClass fault_class) {
  const std::tuple key(principal, is_priority, fault_class);
  auto entry = flows_.find(key);
  if (entry == flows_.end()) {
    const FaultBudget budget(static_cast<double>(settings_.fault_burst));
    const uint64_t window_size = fault_class == FaultClass::kNone ? kInitialWindowSize : 1;
    entry = flows_.emplace(key, Flow{principal, is_priority, fault_class, budget, window_size}).first;
  }
  entry->second.is_recently_used = true;
  return entry->second;
}

void AdmissionQueue::inherit_faults(const FaultLedger& ledger, int64_t now_ms, Duration now) {
  faulted_commands_ = ledger.get_faulted_commands();
  for (const auto& [key, token_count] : ledger.list_spent_tokens(now_ms)) {
    const auto& [principal, is_priority, fault_class] = key;
    Flow& flow = get_flow(principal, is_priority, fault_class);
    flow.fault_budget.charge_tokens(token_count, FaultBudget::TimePoint(now));
    flow.window_size = 1;
    flow.failure_number = ++failure_count_;
  }
}

// A command whose limit exceeds the share of its flow counts as that share.
AdmissionQueue::Work AdmissionQueue::get_work(const Ticket& ticket) const {
  return {1, ticket.size_bytes_, std::min(ticket.counted_fuel_, settings_.max_unresolved_fuel / 100 * kFlowPercent)};
}

bool AdmissionQueue::is_within_limits(const Work& work, const Ticket& ticket, uint64_t percent) const {
  Work sum = work;
  add_work(sum, get_work(ticket), 1);
  return sum.command_count * 100 <= settings_.max_unresolved_commands * percent &&
         sum.size_bytes * 100 <= settings_.max_unresolved_bytes * percent &&
         sum.fuel <= settings_.max_unresolved_fuel / 100 * percent;
}

std::optional<pb::CommandError> AdmissionQueue::push_command(const pb::Command& command, Ticket& ticket, Duration now) {
  Flow& flow = get_flow(command.principal(), command.is_priority(), faulted_commands_.classify_command(command));
  const Duration delay = get_fault_delay(flow.fault_budget.tokens, now);
  if (delay > kMaxFaultDelay || (delay > 0s && flow.queue.size() + flow.unresolved.command_count > 0)) {
    return make_fault_refusal(flow.principal, delay);
  }
  const auto is_full = [this](const Work& work, uint64_t factor) {
    return work.command_count >= factor * settings_.max_unresolved_commands ||
           work.size_bytes >= factor * settings_.max_unresolved_bytes;
  };
  Work& queued = queued_[flow.is_priority];
  const bool is_guaranteed = flow.queue.empty() && ticket.size_bytes_ <= kSmallCommandBytes;
  if (!is_guaranteed && (is_full(flow.queued, 1) || is_full(queued, kQueueFactor))) {
    return make_error(ErrorCode::kOverloaded,
                      fmt::format("{} commands with {} bytes are waiting for the log, {} of them from principal '{}'",
                                  queued.command_count, queued.size_bytes, flow.queue.size(), flow.principal));
  }
  ticket.flow_ = &flow;
  ticket.arrival_time_ = now;
  deferred_count_ += ticket.is_deferred_ ? 1 : 0;
  const Duration timeout = settings_.result_timeout;
  ticket.deadline_ =
      now + (flow.is_priority ? timeout : std::max(timeout - ticket.earlier_wait_, timeout / kMinWaitDivisor));
  if (flow.queue.empty()) {
    waiting_flows_.push_back(&flow);
    flow.virtual_fuel = std::max(flow.virtual_fuel, virtual_fuel_);
  }
  // Only the front expires, so the queue is in order of deadlines.
  const bool is_last = flow.queue.empty() || flow.queue.back()->deadline_ <= ticket.deadline_;
  flow.queue.insert(
      is_last ? flow.queue.end() : std::ranges::upper_bound(flow.queue, ticket.deadline_, {}, &Ticket::deadline_),
      &ticket);
  add_work(flow.queued, get_work(ticket), 1);
  add_work(queued, get_work(ticket), 1);
  return std::nullopt;
}

bool AdmissionQueue::can_publish(const Ticket& ticket) const {
  const Flow& flow = *ticket.flow_;
  return flow.is_priority ||
         publication_limiter_.can_admit(flow.publication, ticket.published_bytes_, ticket.arrival_time_);
}

std::string AdmissionQueue::describe_timeout(const Flow& flow) const {
  if (can_publish(*flow.queue.front())) return "behind other work";
  return fmt::format("because the daemons apply only {:.0f} bytes of bulk changes per second; see GET /v1/propagation",
                     publication_limiter_.get_rate());
}

AdmissionQueue::Ticket* AdmissionQueue::take_command(Duration now, bool is_placement_held) {
  publication_limiter_.advance_time(now);
  const auto get_finish_fuel = [this](const Ticket* ticket) {
    return ticket->flow_->virtual_fuel + get_work(*ticket).fuel;
  };
  const auto get_rank = [this](const Flow* flow) {
    return deferred_count_ == 0 ? std::pair<uint64_t, bool>() : std::pair(flow->failure_number, !flow->is_priority);
  };
  const auto precedes = [&](const Ticket* ticket, const Ticket* other) {
    return other == nullptr || std::pair(get_rank(ticket->flow_), get_finish_fuel(ticket)) <
                                   std::pair(get_rank(other->flow_), get_finish_fuel(other));
  };
  const auto is_held = [&](const Ticket* ticket) { return is_placement_held && ticket->waits_for_placement_hold_; };
  Ticket* next = nullptr;
  Ticket* next_in_reserve = nullptr;
  for (Flow* flow : waiting_flows_) {
    const auto position = std::ranges::find_if_not(flow->queue, is_held);
    if (position == flow->queue.end()) continue;
    Ticket& ticket = **position;
    const Work& unresolved = flow->unresolved;
    if (unresolved.command_count >= flow->window_size || get_fault_delay(flow->fault_budget.tokens, now) > 0s) continue;
    if (unresolved.command_count > 0 && !is_within_limits(unresolved, ticket, kFlowPercent)) continue;
    if (!commit_window_.can_admit(flow->window_bytes, ticket.published_bytes_) || !can_publish(ticket)) continue;
    if (precedes(&ticket, next)) next = &ticket;
    if (flow->is_priority && is_within_limits(unresolved, ticket, kFlowReservePercent) &&
        is_within_limits(unresolved_, ticket, kPercentWithReserve) && precedes(&ticket, next_in_reserve)) {
      next_in_reserve = &ticket;
    }
  }
  // Smaller commands do not pass one whose turn it is, or it would never fit.
  if (next != nullptr && unresolved_.command_count > 0 && !is_within_limits(unresolved_, *next, kTotalPercent)) {
    next = next_in_reserve;
  }
  if (next == nullptr) return nullptr;
  Flow& flow = *next->flow_;
  virtual_fuel_ = std::max(virtual_fuel_, flow.virtual_fuel);
  flow.virtual_fuel = get_finish_fuel(next);
  pop_ticket(next);
  if (!flow.is_priority) publication_limiter_.charge_command(flow.publication, next->published_bytes_);
  next->admission_ = commit_window_.add_command(flow.window_bytes, next->published_bytes_, now);
  flow.window_bytes += next->published_bytes_;
  count_unresolved(*next, 1);
  return next;
}

AdmissionQueue::Ticket* AdmissionQueue::pop_ticket(Ticket* ticket) {
  Flow& flow = *ticket->flow_;
  flow.queue.erase(std::ranges::find(flow.queue, ticket));
  deferred_count_ -= ticket->is_deferred_ ? 1 : 0;
  if (flow.queue.empty()) std::erase(waiting_flows_, &flow);
  add_work(flow.queued, get_work(*ticket), -1);
  add_work(queued_[flow.is_priority], get_work(*ticket), -1);
  return ticket;
}

std::vector<std::pair<AdmissionQueue::Ticket*, pb::CommandError>> AdmissionQueue::take_expired_commands(Duration now) {
  publication_limiter_.advance_time(now);
  std::vector<std::pair<Ticket*, pb::CommandError>> expired;
  for (Flow* flow : std::vector(waiting_flows_)) {
    const Duration delay = get_fault_delay(flow->fault_budget.tokens, now);
    while (!flow->queue.empty()) {
      if (delay > kMaxFaultDelay || (delay > 0s && flow->queue.size() > 1)) {
        expired.emplace_back(pop_ticket(flow->queue.front()), make_fault_refusal(flow->principal, delay));
      } else if (flow->queue.front()->deadline_ <= now) {
        const std::string message = fmt::format("the command waited {} ms for the log, {}",
                                                settings_.result_timeout / 1ms, describe_timeout(*flow));
        expired.emplace_back(pop_ticket(flow->queue.front()), make_error(ErrorCode::kOverloaded, message));
      } else {
        break;
      }
    }
  }
  if (now >= next_sweep_time_) remove_idle_flows(now);
  return expired;
}

void AdmissionQueue::remove_idle_flows(Duration now) {
  next_sweep_time_ = now + kSweepInterval;
  std::erase_if(flows_, [&](const auto& entry) {
    const Flow& flow = entry.second;
    return !flow.is_recently_used &&
           flow.queue.size() + flow.unresolved.command_count + flow.exempt.command_count == 0 &&
           flow.fault_budget.tokens.get_ready_time(static_cast<double>(settings_.fault_burst)) <=
               TokenBucket::Clock::time_point(now);
  });
  for (auto& [key, flow] : flows_) flow.is_recently_used = false;
}

std::optional<pb::CommandError> AdmissionQueue::check_exempt_command(const pb::Command& command) {
  const Work& work = get_flow(command).exempt;
  if (work.command_count < settings_.max_unresolved_commands &&
      work.size_bytes < kQueueFactor * settings_.max_unresolved_bytes) {
    return std::nullopt;
  }
  return make_error(ErrorCode::kOverloaded,
                    fmt::format("{} commands of principal '{}' with {} bytes are waiting for their results",
                                work.command_count, command.principal(), work.size_bytes));
}

void AdmissionQueue::add_unresolved_command(const pb::Command& command, Ticket& ticket, bool is_exempt) {
  ticket.flow_ = &get_flow(command);
  ticket.is_exempt_ = is_exempt;
  if (!is_exempt) return count_unresolved(ticket, 1);
  add_work(ticket.flow_->exempt, get_work(ticket), 1);
}

void AdmissionQueue::count_unresolved(const Ticket& ticket, int sign) {
  add_work(ticket.flow_->unresolved, get_work(ticket), sign);
  add_work(unresolved_, get_work(ticket), sign);
}

void AdmissionQueue::remove_unresolved(const Ticket& ticket, std::optional<Duration> result_time) {
  count_unresolved(ticket, -1);
  if (!ticket.admission_) return;
  ticket.flow_->window_bytes -= ticket.published_bytes_;
  commit_window_.remove_command(*ticket.admission_, result_time);
}

void AdmissionQueue::release_command(const Ticket& ticket) {
  if (ticket.is_exempt_) return add_work(ticket.flow_->exempt, get_work(ticket), -1);
  remove_unresolved(ticket, std::nullopt);
}

void AdmissionQueue::record_execution(Ticket& ticket, uint64_t fuel_used) {
  if (ticket.is_exempt_) return;
  count_unresolved(ticket, -1);
  ticket.counted_fuel_ = std::min(ticket.fuel_limit_, std::max(fuel_used * kExecutedFuelFactor, kMinExecutedFuel));
  count_unresolved(ticket, 1);
}

void AdmissionQueue::charge_result(const Ticket& ticket, const pb::CommandResult& result, uint64_t fuel_used,
                                   Duration now) {
  Flow& flow = *ticket.flow_;
  if (!result.has_error()) faulted_commands_.record_applied_command(result);
  if (ticket.is_exempt_) return release_command(ticket);
  if (is_worker_failure(result.error())) flow.failure_number = ++failure_count_;
  const TokenBucket::Clock::time_point time(now);
  const double cost = compute_fault_cost(result, fuel_used == 0 ? ticket.fuel_limit_ : fuel_used);
  const auto get_budget = [&](FaultClass fault_class) -> FaultBudget& {
    return get_flow(flow.principal, flow.is_priority, fault_class).fault_budget;
  };
  if (!result.has_error()) {
    flow.fault_budget.credit_applied_command(time);
  } else if (cost > 1 && result.error().has_fault()) {
    if (flow.fault_class != FaultClass::kSameBody)
      get_budget(FaultClass::kSameBody).charge_first_repetition(cost, time);
    get_budget(faulted_commands_.add_fault(result, ticket.subject_hash_, flow.fault_class)).charge_tokens(cost, time);
  } else {
    flow.fault_budget.charge_tokens(cost, time);
  }
  // The window of a flow that fills it doubles with each round trip.
  if (cost > 1 || get_fault_delay(flow.fault_budget.tokens, now) > 0s) {
    flow.window_size = 1;
  } else if (flow.window_size < std::max(kInitialWindowSize, 2 * (flow.unresolved.command_count + flow.queue.size()))) {
    ++flow.window_size;
  }
  remove_unresolved(ticket, now);
}

}  // namespace clustermap::replica
