#pragma once

#include <atomic>
#include <span>

#include "plan.h"

namespace clustermap::bench {

// Receivers poll like the simulator's subscriber processes, so that a sender pays for no wakeup.
inline constexpr TimeNs kPollInterval = 1'000'000;

using SharedTimes = std::span<std::atomic<TimeNs>>;

// What one receiver process publishes.
struct ReceiverTimes {
  std::atomic<TimeNs>& ready_time;
  SharedTimes arrival_times;  // For each batch, when the process's last subscriber had it.
};

// The subscribers of one process. Throws std::runtime_error if one receives a wrong byte.
class Receiver {
 public:
  Receiver(const Plan& plan, ReceiverTimes times, uint32_t subscriber_count)
      : plan_(plan), times_(times), cursors_(subscriber_count), holder_counts_(plan.batches.size()) {}

  void add_subscriber(int descriptor, bool is_etcd);
  void wait_until_watching();
  // Returns once every subscriber has every batch.
  void receive_batches();

 private:
  struct Cursor {
    size_t position = 0;
    size_t batch_index = 0;
    std::vector<bool> has_batch;
  };

  void consume_bytes(Cursor& cursor, std::string_view bytes);
  void consume_batch(Cursor& cursor, std::string_view bytes);
  void count_holder(size_t batch_index);

  const Plan& plan_;
  ReceiverTimes times_;
  Poller poller_;
  std::vector<Cursor> cursors_;
  std::vector<size_t> holder_counts_;
  std::vector<std::unique_ptr<InputHandler>> handlers_;
  uint32_t starting_count_ = 0;
  size_t arrived_count_ = 0;
};

}  // namespace clustermap::bench
