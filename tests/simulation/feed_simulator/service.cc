#include "feed_simulator/service.h"

#include <algorithm>

#include "unit/protocol/seal_epoch.h"

namespace clustermap::simulation::feeds {
namespace {

constexpr Duration kTickInterval = 10ms;
constexpr Duration kMinElectionDuration = 300ms;
constexpr Duration kMaxElectionDuration = 550ms;

}  // namespace

Service::Service(Scheduler& scheduler) : scheduler_(scheduler) {
  scheduler_.schedule_event(kTickInterval, [this] { run_tick(); });
}

feed::VerifiedEpochPtr Service::find_epoch(EpochNumber epoch) const {
  return epoch >= get_first_epoch() && epoch <= get_head()->state.epoch ? epochs_[epoch - get_first_epoch()] : nullptr;
}

Host* Service::get_leader() const {
  const auto count = std::ranges::count_if(members_, &Member::is_available);
  return 2 * count > std::ssize(members_) && leader_ != nullptr && leader_->is_available() ? leader_->host : nullptr;
}

void Service::seal_epoch() {
  pb::EpochDelta delta;
  for (const auto& [key, value] : std::exchange(writes_, {})) add_write(*delta.mutable_writes(), key, value);
  EpochState state = epochs_.empty() ? EpochState() : get_head()->state;
  test::seal_epoch(state, delta);
  append_epoch({std::move(state), std::move(delta)});
  for (const Member& member : members_) member.on_epoch(get_head());
}

void Service::wait_for_leader(Task task) {
  get_leader() != nullptr ? task() : waiting_tasks_.push_back(std::move(task));
}

void Service::restore_epoch(EpochNumber source_epoch, EpochNumber first_epoch) {
  EpochState state = find_epoch(source_epoch)->state;
  state.epoch = first_epoch - 1;
  pb::EpochDelta delta;
  add_write(*delta.mutable_writes(), "t/history", std::to_string(++history_id_));
  test::seal_epoch(state, delta);
  epochs_.clear();
  append_epoch({std::move(state)});
}

void Service::check_epoch(const Host& holder, const EpochState& state) const {
  const auto position = positions_.find(state.hash);
  check_invariant(position != positions_.end() && position->second.second == state.epoch,
                  "{} holds epoch {} with a hash that was never committed", holder.get_name(), uint64_t{state.epoch});
}

void Service::check_records(const Host& holder, const EpochState& state) const {
  const auto is_expected = [&](std::string_view key) {
    if (!state.interest || !(key.starts_with("a/client/") || key.starts_with("a/block/instance/"))) return true;
    return std::ranges::any_of(state.interest->get_client_names(), [&](const std::string& name) {
      return key == map::make_client_key(name) || key.starts_with(map::make_instance_blocklist_key(name, ""));
    });
  };
  size_t record_count = 0;
  records_.at(state.hash).scan_records("", "", [&](std::string_view key, std::string_view value) {
    record_count += is_expected(key) ? 1 : 0;
    check_invariant(state.records.find_record(key) == (is_expected(key) ? std::optional(value) : std::nullopt),
                    "{} has a wrong record {} in epoch {}", holder.get_name(), key, uint64_t{state.epoch});
    return true;
  });
  check_invariant(state.records.get_record_count() == record_count, "{} has {} records in epoch {}, expected {}",
                  holder.get_name(), state.records.get_record_count(), uint64_t{state.epoch}, record_count);
}

void Service::check_confirmation(const Host& holder, const EpochState& state, feed::TimePoint confirmation_time) const {
  if (confirmation_time == feed::kNeverConfirmed) return;
  const Duration time = holder.to_global_time(confirmation_time);
  check_invariant(time <= scheduler_.get_time(), "{} has a confirmation time in the future", holder.get_name());
  const auto next = acknowledgements_.lower_bound(time);
  if (next == acknowledgements_.begin()) return;
  const Position expected = std::prev(next)->second;
  const Position held = state.epoch == 0 ? Position() : positions_.at(state.hash);
  check_invariant(held >= expected,
                  "{} holds epoch {} of history {} as confirmed at {} ms, when epoch {} of history {} was acknowledged",
                  holder.get_name(), held.second, held.first, time / 1ms, expected.second, expected.first);
}

void Service::run_tick() {
  scheduler_.schedule_event(kTickInterval, [this] { run_tick(); });
  if (get_leader() == nullptr) {
    if (!election_end_time_) {
      election_end_time_ = scheduler_.get_time() + kMinElectionDuration +
                           scheduler_.draw_duration(kMaxElectionDuration - kMinElectionDuration);
    }
    leader_ = scheduler_.get_time() < election_end_time_ ? nullptr : &members_[scheduler_.draw_number(members_.size())];
    if (get_leader() == nullptr) return;
    scheduler_.record_event("election", "{} leads", leader_->host->get_name());
  }
  election_end_time_.reset();
  if (scheduler_.draw_chance(epochs_per_second * std::chrono::duration<double>(kTickInterval).count())) {
    std::string value(scheduler_.draw_number(1000), '\0');
    std::ranges::generate(value, [state = scheduler_.draw_number()]() mutable {
      return static_cast<char>((state = state * 6364136223846793005 + 1) >> 56);
    });
    put_record(fmt::format("p/load/{}", scheduler_.draw_number(100)), std::move(value));
    for (uint64_t count = vm_count > 0 ? scheduler_.draw_number(4) : 0; count > 0; --count) change_random_record();
  }
  if (!writes_.empty()) seal_epoch();
  for (const Task& task : std::exchange(waiting_tasks_, {})) task();
}

// The values are few and differ in single words, so that a range often covers a change and its reversal.
void Service::change_random_record() {
  const std::string name = fmt::format("vm{}", scheduler_.draw_number(vm_count));
  const uint64_t number = scheduler_.draw_number(3);
  std::string key = scheduler_.draw_element<std::string>(
      {map::make_client_key(name), map::make_instance_blocklist_key(name, std::to_string(number)),
       map::make_address_blocklist_key(fmt::format("198.18.0.{}", number)), fmt::format("a/load/{}", number),
       fmt::format("t/load/{}", number)});
  if (scheduler_.draw_chance(0.2)) return delete_record(std::move(key));
  std::string value(scheduler_.draw_element<size_t>({0, 18, 300, 300, 300, 300, 300, 300}), 'v');
  if (!value.empty()) value[scheduler_.draw_number(value.size())] = 'w';
  put_record(std::move(key), std::move(value));
}

void Service::append_epoch(feed::VerifiedEpoch epoch) {
  if (vm_count > 0) records_[epoch.state.hash] = epoch.state.records;
  acknowledgements_[scheduler_.get_time()] = positions_[epoch.state.hash] = {history_id_, epoch.state.epoch};
  epochs_.push_back(std::make_shared<feed::VerifiedEpoch>(std::move(epoch)));
}

}  // namespace clustermap::simulation::feeds
