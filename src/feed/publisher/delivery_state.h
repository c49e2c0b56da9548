#pragma once

#include <optional>
#include <string>

#include "feed/freshness.h"

namespace clustermap::feed {

// What a DeliveryMonitor knows about one downstream.
struct DeliveryState {
  struct Sample {
    Duration delay{};
    TimePoint expiry_time{};

    Duration get_delay(TimePoint now) const { return now < expiry_time ? delay : Duration(); }
  };

  TimePoint probe_time{};            // Of the write with the latest probe.
  bool is_reported = false;          // Its hello has promised to answer probes.
  bool is_overdue = false;           // The unanswered probe has been passed to the RoundController.
  bool is_probe_in_backlog = false;  // The write with the latest probe left data unsent.
  EpochNumber reported_epoch = 0;    // It has applied this epoch.
  EpochNumber probed_epoch = 0;      // The newest before the latest probe.
  bool is_failing = false;           // Its latest answer is below `probed_epoch`: it has not indexed that epoch.
  // When the publisher received the oldest epoch of the probed write, and a random one. Absent without an epoch.
  std::optional<std::pair<TimePoint, TimePoint>> receipt_times{};
  TimePoint sample_time{};  // When the unanswered probe was written, or last counted with its age.
  TimePoint answer_time{};  // Of `latest_sample`.
  Sample latest_sample{};
  Sample worst_sample{};
  Duration mean_delay{};
  uint64_t rack_hash = 0;  // Of its daemons.
  std::string release{};
};

}  // namespace clustermap::feed
