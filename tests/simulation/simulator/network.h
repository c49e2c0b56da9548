#pragma once

#include "simulator/scheduler.h"

namespace clustermap::simulation {

struct NetworkConditions {
  Duration latency = 100us;  // One way.
  Duration jitter = 100us;   // Does not reorder messages.
  double loss_probability = 0;
  double duplicate_probability = 0;
  double reorder_probability = 0;
  Duration max_reorder_delay = 0s;  // Also the longest delay of a duplicate.
};

// Directed links between members. A message may outlive the processes that sent and were meant to receive it.
class Network {
 public:
  enum class LinkState {
    kOpen,
    kDropping,
    kBuffering,  // Delivers everything once it opens, as TCP does after a short outage.
  };

  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  const NetworkConditions& get_conditions() const { return conditions_; }
  void set_link_state(MemberId sender_id, MemberId receiver_id, LinkState state);
  // Sets both directions.
  void set_pair_state(MemberId first_id, MemberId second_id, LinkState state);
  void open_all_links();
  // Runs `deliver` zero or more times.
  void send_packet(MemberId sender_id, MemberId receiver_id, std::function<void()> deliver);

 private:
  struct Link {
    LinkState state = LinkState::kOpen;
    Duration last_arrival_time{};
    std::vector<std::function<void()>> buffered_packets;
  };

  Scheduler& scheduler_;
  NetworkConditions conditions_;
  std::map<std::pair<MemberId, MemberId>, Link> links_;
};

}  // namespace clustermap::simulation
