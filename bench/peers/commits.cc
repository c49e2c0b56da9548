#include <deque>
#include <future>
#include <list>

#include "etcd_connection.h"
#include "peer_bench.h"

namespace clustermap::bench {
namespace {

constexpr size_t kWritersPerThread = 200;
constexpr size_t kKeyCount = 1000;

// The connections of one thread.
class Writers {
 public:
  Writers(const Options& options, size_t connection_count) {
    for (size_t index = 0; index < connection_count; ++index) {
      poller_.add_handler(connections_.emplace_back(connect_to_port(options.ports.front(), 0)));
    }
  }

  std::vector<Sample> run_open_loop(TimeNs start_time, const std::vector<TimeNs>& offsets) {
    start_time_ = start_time;
    for (const TimeNs offset : offsets) {
      for (TimeNs delay = 0; delay >= 0; delay = start_time + offset - get_time_ns()) poller_.dispatch_input(delay);
      send_command(connections_[sent_count_ % connections_.size()], start_time + offset);
    }
    return collect_samples();
  }

  std::vector<Sample> run_closed_loop(TimeNs start_time, TimeNs duration) {
    start_time_ = start_time;
    closed_loop_end_time_ = start_time + duration;
    for (EtcdConnection& connection : connections_) send_command(connection, get_time_ns());
    return collect_samples();
  }

 private:
  void send_command(EtcdConnection& connection, TimeNs scheduled_time) {
    const std::string key = std::to_string(sent_count_++ % kKeyCount);
    connection.put_value(key, std::string(kCommandBytes, 'x'), [this, &connection, scheduled_time] {
      const TimeNs now = get_time_ns();
      samples_.push_back({scheduled_time - start_time_, now - scheduled_time});
      if (now < closed_loop_end_time_) send_command(connection, now);
    });
  }

  std::vector<Sample> collect_samples() {
    while (samples_.size() < sent_count_) poller_.dispatch_input(sim::to_nanoseconds(1));
    return samples_;
  }

  Poller poller_;
  std::deque<EtcdConnection> connections_;
  std::vector<Sample> samples_;
  size_t sent_count_ = 0;
  TimeNs start_time_ = 0;
  TimeNs closed_loop_end_time_ = 0;
};

}  // namespace

std::vector<Sample> measure_commits(const Options& options) {
  if (options.writer_count == 0) {
    Writers writers(options, options.ports.size());
    const std::vector<TimeNs> offsets = schedule_commands(options);
    return writers.run_open_loop(announce_load(options), offsets);
  }
  std::list<Writers> groups;
  for (size_t first_writer = 0; first_writer < options.writer_count; first_writer += kWritersPerThread) {
    groups.emplace_back(options, std::min(kWritersPerThread, options.writer_count - first_writer));
  }
  const TimeNs start_time = announce_load(options);
  std::list<std::future<std::vector<Sample>>> results;
  for (Writers& group : groups) {
    results.push_back(std::async(std::launch::async, &Writers::run_closed_loop, &group, start_time,
                                 sim::to_nanoseconds(options.duration_seconds)));
  }
  std::vector<Sample> samples;
  for (auto& result : results) std::ranges::copy(result.get(), std::back_inserter(samples));
  return samples;
}

}  // namespace clustermap::bench
