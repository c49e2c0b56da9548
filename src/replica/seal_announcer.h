#pragma once

#include "replica/context.h"

namespace clustermap::replica {

// Receives true once the published state includes every command acknowledged before the barrier began, or false.
using BarrierHandler = std::function<void(bool is_passed)>;

// Publishes each seal once it has reached one Stage, and passes the read barriers that wait for it.
class SealAnnouncer {
 public:
  SealAnnouncer(const Context& context, Stage stage);

  // Queues the store's sealed state, which write batch `sequence` makes durable. Without `update`, it is a snapshot.
  void add_sealed_state(uint64_t sequence, std::shared_ptr<const pb::StateUpdate> update);
  // Publishes the states up to write batch `sequence`.
  void publish_states(uint64_t sequence);

  // Publishes `state`, which an earlier process has published ahead of the store, until the store has reached it.
  void set_recovered_state(EpochState state) { recovered_state_ = std::move(state); }

  void add_barrier(paxos::Urgency urgency, BarrierHandler handler);
  void confirm_barriers(paxos::ReadTicket ticket);
  // Calls the handlers of the barriers that have passed or timed out; without `may_wait`, of all barriers.
  void finish_barriers(bool may_wait);

  const EpochState& get_state() const { return recovered_state_ ? *recovered_state_ : state_; }
  uint64_t get_seal_count() const { return seal_count_; }
  // A command up to which the published state has all writes. It covers every barrier that has passed.
  CommandIndex get_command_index() const { return command_index_; }
  // How long the oldest unpublished seal has waited for the disk.
  Duration get_delay() const { return pending_.empty() ? Duration() : context_.now - pending_.front().seal_time; }
  Duration get_last_publication_delay() const { return last_publication_delay_; }
  // The time after which the oldest unpublished seal has waited much longer than is usual for this disk. It is not
  // positive while the disk is slow.
  Duration get_time_until_overdue() const;
  bool has_pending_states() const { return !pending_.empty(); }
  // The writes of the unpublished states, each of which retains the memory of the records that it replaced. A large
  // write counts several times.
  uint64_t get_pending_write_count() const { return pending_write_count_; }

 private:
  struct PendingState {
    uint64_t sequence;
    uint64_t seal_count;
    Duration seal_time;
    EpochState state;
    std::shared_ptr<const pb::StateUpdate> update;
    uint64_t write_count;
    CommandIndex command_index;
  };
  struct Barrier {
    paxos::ReadTicket ticket;
    Duration deadline;
    BarrierHandler handler;
    uint64_t required_seal_count = UINT64_MAX;
    CommandIndex command_index = 0;  // The last installed command at the confirmation.
  };

  void drop_recovered_state();

  const Context& context_;
  const Stage stage_;
  EpochState state_;
  std::optional<EpochState> recovered_state_;
  uint64_t seal_count_;
  CommandIndex command_index_ = context_.sequencer.get_installed_index();
  std::deque<PendingState> pending_;
  uint64_t pending_write_count_ = 0;
  std::deque<Barrier> barriers_;
  size_t confirmed_barrier_count_ = 0;
  Duration last_publication_delay_{};
  std::optional<Duration> mean_publication_delay_;  // Of the publications that were not slow.
};

}  // namespace clustermap::replica
