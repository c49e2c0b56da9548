#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "client/transport/session.h"
#include "clustermap-sim/fleet.h"

namespace clustermap::sim {

// Epochs in increasing order. The first, and each one after a gap, has its records and no delta. The others have their
// delta and no records.
using History = std::deque<client::VerifiedEpoch>;

struct EpochTransition {
  EpochNumber epoch;
  const RecordSet& previous_records;
  const RecordSet& records;
  const Delta* delta;  // nullptr after a gap.

  // Visits the keys with `prefix` that the epoch writes or deletes; after a gap, all that exist before or after it.
  void visit_changed_keys(std::string_view prefix, const std::function<void(std::string_view)>& visitor) const;
};

// Visits each epoch of `history` but the first.
void replay_history(const History& history, const std::function<void(const EpochTransition&)>& visitor);

// The coordinator's own subscription, on a thread of its own. Thread-safe.
class Observer final : client::SessionListener {
 public:
  explicit Observer(const ClusterAccess& access);

  // Epoch 0 before the first.
  EpochState get_state() const;
  // Starts the history at the current epoch.
  void begin_history();
  History take_history();

 private:
  void handle_epoch(const client::VerifiedEpochPtr& epoch) override;

  mutable std::mutex mutex_;
  EpochState state_;
  History history_;
  client::SessionGroup group_;
  client::Session session_;
  std::jthread thread_;
};

}  // namespace clustermap::sim
