#pragma once

#include <map>

#include "controller/types.h"
#include "protocol/local.pb.h"

namespace clustermap::controller {

// The commands of one kind that the controller keeps repeating because the module rejects them, so that health can
// give the module's reason for any guard, also for one that the controller does not know. Does no I/O.
class RejectedCommands {
 public:
  // A rejection that a concurrent change has caused is not repeated for this long.
  static constexpr ServiceTime kWarningDelay{5000};

  // `answers` are those for `bodies`, in their order.
  void add_answers(const CommandBodies& bodies, const google::protobuf::RepeatedPtrField<pb::SubmitAnswer>& answers,
                   ServiceTime now);
  // Forgets the commands that are not in `pending`.
  void retain_commands(const CommandBodies& pending);
  void append_warning(ServiceTime now, google::protobuf::RepeatedPtrField<pb::ReplicaStatus::Warning>& warnings) const;

 private:
  struct Rejection {
    ServiceTime first_time{};
    std::string message{};
  };

  std::map<std::string, Rejection> rejections_;  // By body.
};

pb::ReplicaStatus::Warning make_rejection_warning(std::string_view type, size_t command_count, std::string_view cause);

}  // namespace clustermap::controller
