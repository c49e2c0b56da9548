#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::client {

// Decides, without I/O, which notices a daemon sends. `records` is always the daemon's current map.
class DaemonNotices {
 public:
  using Sender = std::function<void(const pb::DaemonNotice&)>;
  static constexpr int kRepeatsPerBeacon = 10;
  // A withdrawal has no effect on the map that could end its repetition.
  static constexpr int kWithdrawalSendCount = 3;

  DaemonNotices(DaemonId daemon_id, std::string instance_id, Sender sender);

  bool is_up(const RecordReader& records) const;
  // Each of these four changes what repeat_notices() sends. The last two also send their notice at once.
  void request_boot(std::vector<std::string> addresses);
  void request_shutdown();
  void report_failure(const RecordReader& records, DaemonId target_id);
  void withdraw_report(DaemonId target_id);
  // Sends each notice whose effect `records` does not show. Call it once per second while connected.
  void repeat_notices(const RecordReader& records);

 private:
  enum class Goal { kNone, kUp, kDown };
  struct Report {
    EpochNumber target_up_from_epoch = 0;
    int withdrawal_count = 0;  // The number of withdrawals sent.
  };

  void repeat_own_state(const RecordReader& records);
  void send_report(DaemonId target_id, const Report& report) const;

  DaemonId daemon_id_;
  std::string instance_id_;
  Sender sender_;
  Goal goal_ = Goal::kNone;
  // This instance replaces another only if that has a lower `up_from_epoch`: any until its own boot, then an earlier
  // one, which a restored map can name, and none once it has been replaced itself.
  EpochNumber replacement_epoch_limit_ = 0;
  int repeats_since_beacon_ = 0;
  std::vector<std::string> addresses_;
  std::map<DaemonId, Report> reports_;
};

}  // namespace clustermap::client
