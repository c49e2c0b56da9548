#pragma once

#include <sys/types.h>

#include <chrono>
#include <ctime>

namespace clustermap::os {

// Detects a process that has work and consumes no CPU time.
class StallDetector {
 public:
  // Call it periodically. Returns the number of consecutive calls, up to this one, that have found the process so.
  int count_idle_checks(pid_t process_id, bool has_work) {
    timespec time{};
    clockid_t clock{};
    const bool is_measured =
        has_work && process_id > 0 && clock_getcpuclockid(process_id, &clock) == 0 && clock_gettime(clock, &time) == 0;
    const auto cpu_time = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
    const bool is_idle = is_measured && cpu_time == cpu_time_;
    idle_check_count_ = is_idle ? idle_check_count_ + 1 : 0;
    cpu_time_ = cpu_time;
    return idle_check_count_;
  }

 private:
  std::chrono::nanoseconds cpu_time_{};
  int idle_check_count_ = 0;
};

}  // namespace clustermap::os
