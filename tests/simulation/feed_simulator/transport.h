#pragma once

#include <deque>

#include "feed/freshness.h"
#include "simulator/scheduler.h"

// Machines and TCP connections on simulated time.
namespace clustermap::simulation::feeds {

using Task = std::function<void()>;

// A link or a processor, which serves its work in the order of arrival.
class Resource {
 public:
  // Returns the time from `now` until the work is done.
  Duration add_work(Duration cost, Duration now) { return (idle_time_ = std::max(idle_time_, now) + cost) - now; }
  Duration get_queueing_delay(Duration now) const { return std::max(idle_time_, now) - now; }

 private:
  Duration idle_time_{};
};

// A machine with one process.
class Host {
 public:
  Host(Scheduler& scheduler, std::string name)
      : scheduler_(scheduler), name_(std::move(name)), clock_offset_(10s + scheduler.draw_duration(24h)) {}
  virtual ~Host() = default;

  Scheduler& get_scheduler() const { return scheduler_; }
  const std::string& get_name() const { return name_; }
  // No two machines' clocks agree.
  feed::TimePoint read_clock() const { return feed::TimePoint(scheduler_.get_time() + clock_offset_); }
  Duration to_global_time(feed::TimePoint time) const {
    return std::chrono::ceil<Duration>(time.time_since_epoch() - clock_offset_);
  }
  uint64_t get_incarnation() const { return incarnation_; }
  bool is_running() const { return is_running_; }
  bool is_paused() const { return is_paused_; }
  bool is_reachable() const { return has_power_ && !is_isolated; }
  bool is_available() const { return is_running_ && !is_paused_ && is_reachable(); }

  void start();
  // Without power, its connections are not closed.
  void stop(bool loses_power = false);
  void pause() { is_paused_ = is_running_; }
  void resume();

  // Runs `task` when the process is not paused, unless it has stopped by then.
  void run_task(Task task);
  // A timer that expires during a pause runs after the input that arrived during it.
  void schedule_timer(feed::TimePoint time, Task task);

  bool is_isolated = false;
  double bytes_per_second = 0;  // Of each of its connections; 0 means no limit.
  Duration link_latency{};      // Added in each direction. Do not lower it, which would reorder packets.
  Duration packet_time{};       // For which each packet that it sends occupies `link`.
  Resource link;
  // If it is set, each read occupies it for `read_time`, and for `kib_time` more for each KiB. Hosts may share one.
  Resource* processor = nullptr;
  Duration read_time{};
  Duration kib_time{};

 protected:
  virtual void start_process() {}
  virtual void stop_process() {}

 private:
  Scheduler& scheduler_;
  std::string name_;
  Duration clock_offset_;
  uint64_t incarnation_ = 0;
  bool has_power_ = true;
  bool is_running_ = false;
  bool is_paused_ = false;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> deferred_timers_;
};

// One direction of a connection: ordered and lossless, and stalled while either end is unreachable.
class Pipe {
 public:
  Pipe(Host& source, Host& target)
      : source_(source),
        target_(target),
        latency_(100us + source.get_scheduler().draw_duration(900us)),
        min_latency_(get_current_latency()) {}
  Pipe(const Pipe&) = delete;

  // As the kernel's minimum, it does not follow a rise.
  Duration get_latency() const { return min_latency_; }
  // Calls `on_arrival` when the target's machine has received `byte_count` bytes, even if its process is paused.
  void send_bytes(size_t byte_count, Task on_arrival);

 private:
  struct Segment {
    size_t byte_count;
    Task on_arrival;
  };

  Duration get_current_latency() const { return latency_ + source_.link_latency + target_.link_latency; }
  void transmit_segments();

  Host& source_;
  Host& target_;
  Duration latency_;
  Duration min_latency_;
  std::deque<Segment> segments_;
  bool is_waiting_ = false;
};

// One end of a connection. It must outlive the scheduler's events.
class Socket {
 public:
  Socket(Host& host, Host& peer_host) : host_(host), incarnation_(host.get_incarnation()), pipe_(host, peer_host) {}

  void set_peer(Socket& peer) { peer_ = &peer; }
  Pipe& get_pipe() { return pipe_; }
  Duration get_round_trip_time() const { return pipe_.get_latency() + peer_->pipe_.get_latency(); }
  void bind_to_process() { incarnation_ = host_.get_incarnation(); }
  // The peer has not read as much as the buffers of both kernels hold.
  bool is_blocked() const { return unread_bytes_ > 64 << 10; }
  void write_bytes(std::string_view bytes);
  void close_socket();

  std::function<void(std::string_view)> on_input;
  Task on_close;
  Task on_unblocked;

 private:
  bool is_open() const { return !is_closed_ && incarnation_ == host_.get_incarnation(); }
  void receive_bytes(std::string bytes);
  void read_input();
  void deliver_input(std::string bytes);
  void send_close();
  void release_bytes(size_t byte_count);

  Host& host_;
  uint64_t incarnation_;
  Pipe pipe_;
  Socket* peer_ = nullptr;
  std::string input_;  // Waits for the host's processor.
  size_t unread_bytes_ = 0;
  bool has_received_bytes_ = false;
  bool is_closed_ = false;
};

}  // namespace clustermap::simulation::feeds
