#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <tuple>

#include "base/record_reader.h"
#include "feed/freshness.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::relay {

// Drops the failure reports that would tell the controller nothing new. Daemons repeat each open report every second,
// so a partition causes one notice per second for each pair of peers that it separates. The admitted ones grow only
// with the number of daemons. Does no I/O.
//
// Within each second, a report is dropped only if all of these hold:
// - It is not among the first `unfiltered_count`, so that a small fleet's reports arrive complete.
// - Its sender has had kMinReportsPerSender admitted, against two hosts. So the controller knows whom it opposes, and
//   whether it is isolated.
// - Its target has had equivalent reports admitted from as many hosts and racks as controller::FailureReports needs.
class ReportFilter {
 public:
  static constexpr size_t kMinReportsPerSender = 8;
  static constexpr size_t kDefaultUnfilteredCount = 4000;

  explicit ReportFilter(size_t unfiltered_count = kDefaultUnfilteredCount) : unfiltered_count_(unfiltered_count) {}

  // Admits every other kind of notice, and every withdrawal.
  bool try_admit_entry(const RecordReader& records, const pb::DaemonNoticeBatch::Entry& entry, feed::TimePoint now);

 private:
  struct Location {
    size_t host_hash = 0;
    size_t rack_hash = 0;
  };
  struct Daemon {
    Location location{};
    size_t up_instance_hash = 0;  // 0 unless the daemon is up.
  };
  struct Sender {
    size_t report_count = 0;
    DaemonId first_target_id = 0;
    bool has_second_host = false;
  };
  // What the controller can conclude from a report.
  enum class Evidence : uint8_t {
    kProof,
    kMinority,  // It counts only if no side has a majority of the witnesses.
    kVote,      // It counts toward a majority of the racks or, with under three racks, of the hosts.
  };
  // Reports are equivalent if they agree in the target, its boot, the evidence, the witness sequence and the mask.
  using ReportClass = std::tuple<DaemonId, EpochNumber, Evidence, uint64_t, uint32_t>;
  struct Reporters {
    absl::InlinedVector<Location, 3> locations;
    size_t rack_count = 0;
  };

  static ReportClass classify_report(const RecordReader& records, const pb::DaemonNotice& notice);
  static bool try_add_reporter(Reporters& reporters, Location location, Evidence evidence);
  bool try_admit_for_sender(const RecordReader& records, DaemonId sender_id, DaemonId target_id);
  Daemon get_daemon(const RecordReader& records, DaemonId id);

  size_t unfiltered_count_;
  // The members below are those of this interval.
  int64_t interval_index_ = 0;
  size_t report_count_ = 0;
  absl::flat_hash_map<DaemonId, Daemon> daemons_;
  absl::flat_hash_map<DaemonId, Sender> senders_;
  absl::flat_hash_map<ReportClass, Reporters> reporters_;
};

}  // namespace clustermap::relay
