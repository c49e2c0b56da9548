#pragma once

#include "replica/leadership.h"

namespace clustermap::replica {

// A voter's part in result agreement: it reports the results of its CommandRunner to the leader, and accepts those of
// the leader's tentative entries that equal them.
class ResultReporter {
 public:
  ResultReporter(const Context& context, CommandRunner& command_runner, Leadership& leadership)
      : context_(context), command_runner_(command_runner), leadership_(leadership) {}

  void verify_tentative_entries();
  void report_results();
  // Call it periodically. A report may have been lost if no result was installed since the last call.
  void repeat_stalled_reports();

 private:
  const Context& context_;
  CommandRunner& command_runner_;
  Leadership& leadership_;
  CommandIndex last_installed_index_ = 0;  // At the last repeat_stalled_reports().
  Duration report_time_{};                 // When no result was last left to report.
  Duration mismatch_time_ = paxos::kDistantPast;
};

}  // namespace clustermap::replica
