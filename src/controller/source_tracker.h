#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"
#include "base/record_reader.h"
#include "controller/types.h"
#include "protocol/command.pb.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::controller {

// Records the addresses from which daemons connect, so that blocklist.add can refuse to fence them. Does no I/O.
// The records are in the system section, which the controller cannot read, so a new leader sends them all again.
class SourceTracker {
 public:
  void add_notice(const RecordReader& records, const pb::DaemonNoticeBatch::Entry& entry);
  void clear_notices();

  // Returns the body of the next command, if one is due. handle_answer must follow before there is another.
  std::optional<std::string> take_command(ServiceTime now);
  // `result` is null if the command has none.
  void handle_answer(const pb::CommandResult* result, ServiceTime now);

 private:
  struct Source {
    std::string address;
    // A daemon that is removed and created again has lost its record, and has a new instance id.
    std::string instance_id;

    bool operator==(const Source&) const = default;
  };

  std::map<DaemonId, Source> latest_sources_;
  std::set<DaemonId> pending_ids_;
  std::set<DaemonId> submitted_ids_;
  ServiceTime next_command_time_{};
};

}  // namespace clustermap::controller
