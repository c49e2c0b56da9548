#pragma once

#include "simulator/cluster.h"

namespace clustermap::simulation {

pb::Command make_map_command(std::string_view body);
pb::Command make_member_command(pb::Command::Kind kind, MemberId member_id);

// Sends commands and reads, and checks every answer.
class Client {
 public:
  struct Request {
    pb::Command command;
    bool is_single_epoch = false;
    int attempt_count = 0;
    int refusal_count = 0;
    std::optional<pb::CommandResult> result{};

    bool is_finished() const { return result || refusal_count == attempt_count; }
  };

  explicit Client(Cluster& cluster) : cluster_(cluster), scheduler_(cluster.get_scheduler()) {}

  // Assigns a new request id. The reference stays valid.
  const Request& submit_command(Machine& machine, pb::Command command, bool is_single_epoch = false);
  // Sends a random earlier request, or its cancellation, under the same id.
  void repeat_random_request(Machine& machine);
  // Sends again every request whose outcome is unknown. Returns their number.
  size_t retry_unknown_requests(Machine& machine);
  // A read that passes its barrier must see every epoch that was acknowledged or published before it started.
  void start_read(Machine& machine);
  uint64_t get_read_count() const { return read_count_; }

  // Runs the simulation, sending updates to `machines`, until one is applied. Returns the time that took.
  std::optional<Duration> wait_for_write(const std::vector<Machine*>& machines, Duration timeout);

 private:
  void send_attempt(Machine& machine, Request& request, const pb::Command& command);
  void handle_answer(Request& request, const pb::SubmitAnswer& answer);

  Cluster& cluster_;
  Scheduler& scheduler_;
  std::deque<Request> requests_;
  EpochNumber acknowledged_epoch_ = 0;
  uint64_t read_count_ = 0;
  size_t newest_applied_number_ = 0;  // The highest request id of an applied update.
};

}  // namespace clustermap::simulation
