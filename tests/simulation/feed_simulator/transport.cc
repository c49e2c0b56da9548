#include "feed_simulator/transport.h"

namespace clustermap::simulation::feeds {
namespace {

constexpr size_t kSegmentBytes = 4096;
constexpr Duration kRetransmissionDelay = 200ms;

}  // namespace

void Host::start() {
  if (is_running_) return;
  has_power_ = is_running_ = true;
  start_process();
}

void Host::stop(bool loses_power) {
  if (!is_running_) return;
  is_running_ = is_paused_ = false;
  has_power_ = !loses_power;
  deferred_tasks_.clear();
  deferred_timers_.clear();
  stop_process();
  ++incarnation_;
}

void Host::resume() {
  is_paused_ = false;
  for (auto* tasks : {&deferred_tasks_, &deferred_timers_}) {
    for (const Task& task : std::exchange(*tasks, {})) task();
  }
}

void Host::run_task(Task task) {
  if (is_paused_) return deferred_tasks_.push_back(std::move(task));
  if (is_running_) task();
}

void Host::schedule_timer(feed::TimePoint time, Task task) {
  const Duration delay = std::max(to_global_time(time) - scheduler_.get_time(), Duration::zero());
  scheduler_.schedule_event(delay, [this, incarnation = incarnation_, task = std::move(task)]() mutable {
    if (incarnation != incarnation_) return;
    is_paused_ ? deferred_timers_.push_back(std::move(task)) : task();
  });
}

void Pipe::send_bytes(size_t byte_count, Task on_arrival) {
  segments_.push_back({byte_count, std::move(on_arrival)});
  if (!is_waiting_) transmit_segments();
}

void Pipe::transmit_segments() {
  Scheduler& scheduler = source_.get_scheduler();
  const auto wait = [&](Duration delay) {
    is_waiting_ = true;
    scheduler.schedule_event(delay, [this] { transmit_segments(); });
  };
  is_waiting_ = false;
  for (; !segments_.empty(); segments_.pop_front()) {
    if (!source_.is_reachable() || !target_.is_reachable()) return wait(kRetransmissionDelay);
    const double source_rate = source_.bytes_per_second;
    const double target_rate = target_.bytes_per_second;
    const double rate =
        source_rate > 0 && target_rate > 0 ? std::min(source_rate, target_rate) : source_rate + target_rate;
    if (const size_t byte_count = std::exchange(segments_.front().byte_count, 0); byte_count > 0 && rate > 0) {
      return wait(Duration(static_cast<int64_t>(static_cast<double>(byte_count) / rate * 1e6)));
    }
    scheduler.schedule_event(source_.link.add_work(source_.packet_time, scheduler.get_time()) + get_current_latency(),
                             std::move(segments_.front().on_arrival));
  }
}

void Socket::write_bytes(std::string_view bytes) {
  unread_bytes_ += bytes.size();
  for (size_t offset = 0; offset < bytes.size(); offset += kSegmentBytes) {
    std::string segment(bytes.substr(offset, kSegmentBytes));
    const size_t byte_count = segment.size();
    pipe_.send_bytes(byte_count,
                     [this, segment = std::move(segment)]() mutable { peer_->receive_bytes(std::move(segment)); });
  }
}

void Socket::close_socket() {
  // A machine that loses power sends nothing. After its restart, it resets the connection when data arrives.
  if (!std::exchange(is_closed_, true) && (host_.is_running() || host_.is_reachable())) send_close();
}

void Socket::receive_bytes(std::string bytes) {
  if (!is_open()) return send_close();
  // The first byte stands for the kernel's answer to a connection attempt.
  if (!std::exchange(has_received_bytes_, true) || host_.processor == nullptr) return deliver_input(std::move(bytes));
  const bool awaits_read = !input_.empty();
  input_ += bytes;
  if (awaits_read) return;
  Scheduler& scheduler = host_.get_scheduler();
  scheduler.schedule_event(host_.processor->add_work(host_.read_time, scheduler.get_time()), [this] { read_input(); });
}

void Socket::read_input() {
  Scheduler& scheduler = host_.get_scheduler();
  const Duration cost = host_.kib_time * std::ssize(input_) / 1024;
  scheduler.schedule_event(host_.processor->add_work(cost, scheduler.get_time()),
                           [this, bytes = std::exchange(input_, {})]() mutable { deliver_input(std::move(bytes)); });
}

void Socket::deliver_input(std::string bytes) {
  host_.run_task([this, bytes = std::move(bytes)] {
    if (is_open() && on_input) on_input(bytes);
    peer_->release_bytes(bytes.size());
  });
}

void Socket::send_close() {
  pipe_.send_bytes(1, [peer = peer_] {
    peer->host_.run_task([peer] {
      if (!peer->is_open()) return;
      peer->is_closed_ = true;
      if (peer->on_close) peer->on_close();
    });
  });
}

void Socket::release_bytes(size_t byte_count) {
  const bool was_blocked = is_blocked();
  unread_bytes_ -= byte_count;
  if (!was_blocked || is_blocked() || !is_open()) return;
  host_.schedule_timer(host_.read_clock(), [this] {
    if (is_open() && !is_blocked() && on_unblocked) on_unblocked();
  });
}

}  // namespace clustermap::simulation::feeds
