#pragma once

#include <unordered_map>

#include "feed/epoch_verifier.h"
#include "feed_simulator/transport.h"
#include "unit/placement/map_builder.h"

namespace clustermap::simulation::feeds {

// The replicas as one ideal state machine, with elections, and the record of what it has acknowledged and when.
class Service {
 public:
  struct Member {
    Host* host;
    Host* peer_link;
    std::function<void(const feed::VerifiedEpochPtr&)> on_epoch;

    bool is_available() const { return host->is_available() && peer_link->is_reachable(); }
  };

  explicit Service(Scheduler& scheduler);

  const feed::VerifiedEpochPtr& get_head() const { return epochs_.back(); }
  // Of the current history; nullptr for an epoch that it lacks.
  feed::VerifiedEpochPtr find_epoch(EpochNumber epoch) const;
  EpochNumber get_first_epoch() const { return epochs_.front()->state.epoch; }
  // nullptr during an election and without quorum.
  Host* get_leader() const;

  void add_member(Member member) { members_.push_back(std::move(member)); }
  // Applies with the next epoch.
  void put_record(std::string key, std::string value) { writes_[std::move(key)] = std::move(value); }
  void delete_record(std::string key) { writes_[std::move(key)] = std::nullopt; }
  void put_object(const auto& object) { put_record(test::make_key(object), map::encode_record(object)); }
  void seal_epoch();
  // Calls `task` as soon as there is a leader.
  void wait_for_leader(Task task);
  // Starts a new history from the records of an earlier epoch. Every member must be stopped.
  void restore_epoch(EpochNumber source_epoch, EpochNumber first_epoch);

  // These throw a Violation that names `holder`.
  void check_epoch(const Host& holder, const EpochState& state) const;
  // Compares every record of a filtered or whole map with the committed epoch, without the code that filters.
  void check_records(const Host& holder, const EpochState& state) const;
  void check_confirmation(const Host& holder, const EpochState& state, feed::TimePoint confirmation_time) const;
  bool was_restored() const { return history_id_ > 0; }
  bool is_of_current_history(const EpochState& state) const { return positions_.at(state.hash).first == history_id_; }

  double epochs_per_second = 0;
  // If not 0, each epoch also changes records of all sections, among them those of this many clients named `vmN`.
  size_t vm_count = 0;

 private:
  using Position = std::pair<int, uint64_t>;  // The history's id and the epoch.

  void run_tick();
  void change_random_record();
  void append_epoch(feed::VerifiedEpoch epoch);

  Scheduler& scheduler_;
  std::vector<Member> members_;
  const Member* leader_ = nullptr;
  std::optional<Duration> election_end_time_;
  std::vector<Task> waiting_tasks_;
  std::map<std::string, std::optional<std::string>> writes_;
  int history_id_ = 0;
  std::vector<feed::VerifiedEpochPtr> epochs_;           // Of the current history.
  std::unordered_map<std::string, Position> positions_;  // By hash.
  std::unordered_map<std::string, RecordSet> records_;   // Likewise, with a `vm_count`.
  std::map<Duration, Position> acknowledgements_;
};

}  // namespace clustermap::simulation::feeds
