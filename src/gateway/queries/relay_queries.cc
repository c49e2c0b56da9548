#include "gateway/queries/relay_queries.h"

#include <fmt/format.h>

#include "base/backoff.h"
#include "feed/metrics.h"

namespace clustermap::gateway {

using namespace std::chrono_literals;

constexpr Backoff kRepeatBackoff{5ms, 160ms};
// Each query makes every relay send its sessions through the replicas.
constexpr size_t kMaxQueryCount = 128;
constexpr ptrdiff_t kMaxPrincipalQueryCount = 64;
// A principal may have this many beyond kMaxQueryCount, so that several others together cannot stop its barriers.
constexpr ptrdiff_t kReservedQueryCount = 2;
// A subscriber leaves a silent relay process and connects to another within fewer polls.
constexpr uint64_t kFailoverPollCount = 8;

RelayQueries::RelayQueries(net::EventLoop& loop, ReplicaClient& replica)
    : loop_(loop), replica_(replica), poll_timer_(loop) {
  poll_timer_.start_periodic(1s, [this] { poll_metrics(); });
}

bool RelayQueries::can_start_query(const std::string& principal) const {
  const ptrdiff_t count =
      std::ranges::count_if(queries_, [&](const auto& entry) { return entry.second.principal == principal; });
  return count < (queries_.size() < kMaxQueryCount ? kMaxPrincipalQueryCount : kReservedQueryCount);
}

Status RelayQueries::start_query(const std::string& principal, pb::RelayQuery query,
                                 std::unique_ptr<Collector> collector) {
  if (!can_start_query(principal)) {
    return Error{
        ErrorCode::kOverloaded,
        fmt::format(
            "the session lists and feature checks in progress have reached {} for this principal or {} in total",
            kMaxPrincipalQueryCount, kMaxQueryCount)};
  }
  query.set_query_id(next_query_id_++);
  Query& entry = queries_.try_emplace(query.query_id(), loop_).first->second;
  entry.principal = principal;
  entry.message = std::move(query);
  entry.collector = std::move(collector);
  repeat_query(entry, kRepeatBackoff.initial);
  return {};
}

void RelayQueries::handle_answer(const pb::RoutedMessage::Address& source, const pb::RelayAnswer& answer) {
  const ProcessId process_id{source.member_id(), source.connection_id()};
  if (answer.query_id() == 0) {
    processes_[process_id] = {answer, net::Clock::now()};
    if (!process_counters_.contains(answer.process_nonce())) fleet_.record_restart(process_id.first);
    add_counter_increases(process_id, answer);
    propagation_.record_answer(source.member_id(), answer, net::Clock::now());
  }
  const auto entry = queries_.find(answer.query_id());
  if (entry != queries_.end() && entry->second.collector->add_answer(process_id, answer)) queries_.erase(entry);
}

std::set<RelayQueries::ProcessId> RelayQueries::get_processes() const {
  std::set<ProcessId> ids;
  for (const auto& [id, process] : processes_) ids.insert(id);
  return ids;
}

std::set<MemberId> RelayQueries::list_feeding_members() const {
  std::set<MemberId> member_ids;
  for (const pb::ReplicaStatus::Member& member : replica_.get_status().members()) {
    const auto entry = silent_poll_counts_.find(member.id());
    if (entry == silent_poll_counts_.end() || entry->second < kFailoverPollCount) member_ids.insert(member.id());
  }
  return member_ids;
}

std::map<std::string, double> RelayQueries::get_metrics(MemberId member_id) const {
  std::map<std::string, double> sums;
  for (const auto& [id, process] : processes_) {
    if (id.first == member_id) feed::add_metrics(sums, process.metrics_answer.metrics());
  }
  if (const auto entry = counter_totals_.find(member_id); entry != counter_totals_.end()) {
    for (const auto& [name, total] : entry->second) sums[name] = total;
  }
  return sums;
}

// A sum of the current values would fall whenever a process, or a relay below it, ends or changes its member.
void RelayQueries::add_counter_increases(const ProcessId& process_id, const pb::RelayAnswer& answer) {
  Counters& previous = process_counters_[answer.process_nonce()];
  previous.answer_time = net::Clock::now();
  for (const auto& [name, value] : answer.metrics()) {
    if (!name.ends_with("_total")) continue;
    counter_totals_[process_id.first][name] += std::max(0.0, value - std::exchange(previous.values[name], value));
  }
}

void RelayQueries::append_warnings(std::vector<Warning>& warnings) const {
  if (auto warning = find_divergence_warning()) warnings.push_back(std::move(*warning));
  if (!replica_.get_status().quorum()) return;
  warnings.insert(warnings.end(), fleet_.get_relay_warnings().begin(), fleet_.get_relay_warnings().end());
  if (const std::optional<Warning>& warning = fleet_.get_agent_warning()) warnings.push_back(*warning);
  if (const std::optional<Warning>& warning = fleet_.get_attachment_warning()) warnings.push_back(*warning);
}

std::optional<Warning> RelayQueries::find_divergence_warning() const {
  double count = 0;
  std::string example = "see the log of the relays below the members";
  for (const auto& [id, process] : processes_) {
    count += process.find_metric("relay_diverged_subscribers").value_or(0);
    if (!process.metrics_answer.diverged_subscriber().empty()) example = process.metrics_answer.diverged_subscriber();
  }
  if (count == 0) return std::nullopt;
  return make_warning(
      "subscriber_diverged",
      fmt::format("subscribers hold an epoch that is not in this cluster's history, and stay stale: {}", example),
      "after a restore, restore again with --cache or --min-epoch above that epoch; otherwise delete the cache of each "
      "such subscriber and restart it");
}

std::optional<double> RelayQueries::Process::find_metric(const std::string& name) const {
  const auto entry = metrics_answer.metrics().find(name);
  return entry == metrics_answer.metrics().end() ? std::nullopt : std::optional(entry->second);
}

void RelayQueries::repeat_query(Query& query, net::Clock::duration interval) {
  if (query.collector->check_completion(net::Clock::now() - query.start_time)) {
    queries_.erase(query.message.query_id());
    return;
  }
  query.collector->update_query(query.message);
  send_query(query.message);
  const auto next_interval = kRepeatBackoff.get_next_delay(interval);
  query.timer.start_once(interval, [this, &query, next_interval] { repeat_query(query, next_interval); });
}

void RelayQueries::send_query(const pb::RelayQuery& query) {
  replica_.send_routed_message(pb::RoutedMessage::ALL_MEMBERS, pb::ROLE_RELAY, query);
}

void RelayQueries::poll_metrics() {
  std::erase_if(processes_, [](const auto& entry) { return net::Clock::now() - entry.second.answer_time > 2500ms; });
  std::erase_if(process_counters_,
                [](const auto& entry) { return net::Clock::now() - entry.second.answer_time > 10min; });
  pb::RelayQuery query;
  query.set_metrics(true);
  query.set_lists_agents(true);
  if (replica_.get_status().quorum()) {
    std::vector<const pb::RelayAnswer*> answers;
    answers.reserve(processes_.size());
    RelayProcessCounter counter;
    for (const auto& [id, process] : processes_) {
      answers.push_back(&process.metrics_answer);
      counter.add_answer(id.first, process.metrics_answer);
    }
    for (const pb::ReplicaStatus::Member& member : replica_.get_status().members()) {
      uint64_t& poll_count = silent_poll_counts_[member.id()];
      poll_count = counter.has_all_answers(member.id()) ? 0 : poll_count + 1;
    }
    const std::set<MemberId> silent_member_ids = counter.list_silent_members(replica_.get_status());
    if (!replica_.is_stale()) propagation_.set_silent_members(silent_member_ids, net::Clock::now());
    fleet_.update_warnings(replica_.get_state().records, answers, silent_member_ids,
                           counter.list_stale_members(replica_.get_status()));
  } else {
    // Every relay and agent is stale without quorum, and needs time to recover afterwards.
    fleet_ = {};
    silent_poll_counts_.clear();
  }
  if (replica_.is_stale()) propagation_.record_own_failure(net::Clock::now());
  send_query(query);
}

}  // namespace clustermap::gateway
