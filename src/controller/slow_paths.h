#pragma once

#include <map>
#include <set>

#include "base/record_reader.h"
#include "controller/types.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::controller {

// Names the members and the racks whose daemons get epochs late while most others do not. The leader's limit on bulk
// writes ignores such a path, so its daemons may turn stale. Does no I/O.
class SlowPaths {
 public:
  static constexpr ServiceTime kWarningDelay{5000};

  // `source` is a relay process of a member.
  void add_delays(const pb::RoutedMessage::Address& source, const pb::DaemonDelays& delays, ServiceTime now);
  // Call it about once per second.
  std::vector<pb::ReplicaStatus::Warning> list_warnings(const RecordReader& records, ServiceTime now);

 private:
  struct Report {
    pb::DaemonDelays delays;
    ServiceTime time;
  };

  // Returns "member ID" and "rack NAME" for those that are slow now.
  std::set<std::string> find_slow_paths(const RecordReader& records) const;

  std::map<uint32_t, std::map<uint64_t, Report>> reports_;  // By member and connection.
  std::map<std::string, ServiceTime> start_times_;          // Of the slow paths.
};

}  // namespace clustermap::controller
