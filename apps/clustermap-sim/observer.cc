#include "clustermap-sim/observer.h"

#include <unistd.h>

namespace clustermap::sim {

void EpochTransition::visit_changed_keys(std::string_view prefix,
                                         const std::function<void(std::string_view)>& visitor) const {
  if (delta != nullptr) {
    for (const Delta::Write& write : delta->get_writes()) {
      if (write.key.starts_with(prefix)) visitor(write.key);
    }
    return;
  }
  records.scan_records(prefix, {}, [&](std::string_view key, std::string_view) {
    visitor(key);
    return true;
  });
  previous_records.scan_records(prefix, {}, [&](std::string_view key, std::string_view) {
    if (!records.find_record(key)) visitor(key);
    return true;
  });
}

void replay_history(const History& history, const std::function<void(const EpochTransition&)>& visitor) {
  RecordSet records = history.front().state.records;
  for (auto entry = history.begin() + 1; entry != history.end(); ++entry) {
    const RecordSet previous_records = records;
    if (entry->delta) {
      apply_writes(records, *entry->delta);
    } else {
      records = entry->state.records;
    }
    visitor({entry->state.epoch, previous_records, records, entry->delta ? &*entry->delta : nullptr});
  }
}

Observer::Observer(const ClusterAccess& access)
    : group_(access.config),
      session_(group_,
               {.client_name = std::string(kObserverName),
                .instance_id = "coordinator-" + std::to_string(getpid()),
                .private_key = access.derive_secret(kObserverName)},
               *this),
      thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) group_.process_events(std::chrono::milliseconds(100));
      }) {}

EpochState Observer::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

void Observer::begin_history() {
  const std::lock_guard lock(mutex_);
  history_ = {{state_}};
}

History Observer::take_history() {
  const std::lock_guard lock(mutex_);
  return std::exchange(history_, {});
}

void Observer::handle_epoch(const client::VerifiedEpochPtr& epoch) {
  const std::lock_guard lock(mutex_);
  state_ = epoch->state;
  if (history_.empty()) return;
  history_.push_back(*epoch);
  if (epoch->delta) history_.back().state.records = {};
}

}  // namespace clustermap::sim
