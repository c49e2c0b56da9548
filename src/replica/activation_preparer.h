#pragma once

#include "replica/context.h"

namespace clustermap::replica {

// Makes the commands that do most of an activation's work beforehand, in short steps between other commands.
//
// A preparation is valid only if its module has seen every write since its start, and a binary of an earlier release
// would not show it any. So it lasts only while this leader sees every member offer the module, and marks each command.
// The records of any other preparation are never used, only discarded. See journal/finalization-delay.md.
class ActivationPreparer {
 public:
  explicit ActivationPreparer(const Context& context) : context_(context) {}

  void start_preparation(std::string wasm);
  // Call it after the activation has entered the log, or instead of that.
  void end_preparation();
  // True if the activation may enter the log, whether the preparation is complete or abandoned.
  bool is_ready() const { return phase_ == Phase::kComplete || phase_ == Phase::kAbandoned; }
  // True if make_command() may return one.
  bool has_work() const;
  // Call it only while has_work() holds, every member offers the same module, and no activation is in progress.
  std::optional<pb::Command> make_command();

  // Call for each command that this leader proposes.
  void mark_command(pb::Command& command) const;
  // Call for each command that enters the log.
  void track_command(const pb::Command& command, CommandIndex index);
  void handle_installation(const Installation& installation);

 private:
  enum class Phase { kIdle, kRequested, kRunning, kComplete, kAbandoned };

  const Context& context_;
  Phase phase_ = Phase::kIdle;
  std::string wasm_;  // In kRequested.
  CommandIndex unresolved_index_ = 0;
  bool may_have_unused_records_ = true;
  Duration next_discard_time_{};
};

}  // namespace clustermap::replica
