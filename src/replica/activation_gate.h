#pragma once

#include "replica/activation_preparer.h"

namespace clustermap::replica {

// The leader's view of activations. One is held until it is prepared. It may still check the whole map, so at most one
// is unresolved, no command enters the log behind it, and one that failed is not repeated at once.
class ActivationGate {
 public:
  explicit ActivationGate(const Context& context) : context_(context), preparer_(context) {}

  // True while commands for the module must wait.
  bool is_closed() const { return unresolved_index_ > 0 || preparer_.is_ready() || is_migrating(); }
  std::optional<pb::CommandError> check_activation(const pb::Command& command) const;
  // Turns an admitted finalization of the active module into a command that does nothing and is small.
  void drop_redundant_module(pb::Command& command) const;
  // Turns an admitted request for a rebuild into the command that does it, unless an upgrade is in progress.
  void convert_rebuild_request(pb::Command& command) const;
  // Starts to prepare an admitted `command` if it is such an activation. It is then held until release_activation().
  bool try_hold_activation(const pb::Command& command);
  // Returns the refusal of the held activation.
  std::optional<pb::CommandError> check_held_activation() const { return check_offered_modules(held_module_hash_); }
  bool is_held_activation_ready() const { return preparer_.is_ready(); }
  // Call it once the held activation is refused or has entered the log.
  void release_activation();
  // Returns the command for the next steps of a preparation or a migration, if one is due. It must be proposed.
  std::optional<pb::Command> make_continuation();

  // Call for each command that this leader proposes.
  void mark_command(pb::Command& command) const { preparer_.mark_command(command); }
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
  bool is_one_module_offered() const;
  // True if a member is known to offer a module other than the active one.
  bool is_other_module_offered() const;
  std::optional<pb::CommandError> check_offered_modules(const std::string& module_hash) const;

  const Context& context_;
  ActivationPreparer preparer_;
  std::string held_module_hash_;
  CommandIndex unresolved_index_ = 0;
  std::string unresolved_module_hash_;  // Empty for a continuation.
  Duration start_time_{};
  Duration next_continuation_time_{};
  std::optional<Failure> failure_;
};

}  // namespace clustermap::replica
