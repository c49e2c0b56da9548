#pragma once

#include "replica/context.h"

namespace clustermap::replica {

// The leader's view of activations. One checks the whole map, so at most one is unresolved, no command enters the log
// behind it, and one that failed is not repeated at once.
class ActivationGate {
 public:
  explicit ActivationGate(const Context& context) : context_(context) {}

  // True while commands for the module must wait.
  bool is_closed() const { return unresolved_index_ > 0 || is_migrating(); }
  std::optional<pb::CommandError> check_activation(const pb::Command& command) const;
  // Turns an admitted finalization of the active module into a command that does nothing and is small.
  void drop_redundant_module(pb::Command& command) const;
  // Returns the command for the next steps of a migration, if one is due.
  std::optional<pb::Command> make_continuation() const;

  // Call for each command that enters the log.
  void track_command(const pb::Command& command, CommandIndex index);
  void handle_installation(const Installation& installation);

 private:
  struct Failure {
    std::string module_hash;
    std::string message;
    Duration retry_time;
    bool is_map_changed = false;
  };

  bool is_migrating() const;
  std::optional<pb::CommandError> check_offered_modules(const std::string& module_hash) const;

  const Context& context_;
  CommandIndex unresolved_index_ = 0;
  std::string unresolved_module_hash_;  // Empty for a continuation.
  Duration start_time_{};
  Duration next_continuation_time_{};
  std::optional<Failure> failure_;
};

}  // namespace clustermap::replica
