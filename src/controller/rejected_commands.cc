#include "controller/rejected_commands.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace clustermap::controller {

void RejectedCommands::add_answers(const CommandBodies& bodies,
                                   const google::protobuf::RepeatedPtrField<pb::SubmitAnswer>& answers,
                                   ServiceTime now) {
  for (int index = 0; index < answers.size() && index < std::ssize(bodies); ++index) {
    const pb::SubmitAnswer& answer = answers[index];
    if (answer.has_refused() || answer.result().has_error()) {
      Rejection& rejection = rejections_.try_emplace(bodies[index], Rejection{now}).first->second;
      rejection.message = (answer.has_refused() ? answer.refused() : answer.result().error()).message();
    } else if (answer.has_result()) {
      rejections_.erase(bodies[index]);
    }
  }
}

void RejectedCommands::retain_commands(const CommandBodies& pending) {
  if (rejections_.empty()) return;
  auto previous_rejections = std::exchange(rejections_, {});
  for (const std::string& body : pending) rejections_.insert(previous_rejections.extract(body));
}

void RejectedCommands::append_warning(ServiceTime now,
                                      google::protobuf::RepeatedPtrField<pb::ReplicaStatus::Warning>& warnings) const {
  const auto is_persistent = [now](const auto& entry) { return now - entry.second.first_time >= kWarningDelay; };
  const auto first = std::ranges::find_if(rejections_, is_persistent);
  if (first == rejections_.end()) return;
  *warnings.Add() = make_rejection_warning(nlohmann::json::parse(first->first).value("type", "batch"),
                                           std::ranges::count_if(rejections_, is_persistent), first->second.message);
}

pb::ReplicaStatus::Warning make_rejection_warning(std::string_view type, size_t command_count, std::string_view cause) {
  pb::ReplicaStatus::Warning warning;
  warning.set_code("controller_commands_rejected");
  warning.set_message(fmt::format("the controller's {} is rejected: {}{}", type, cause,
                                  command_count > 1 ? fmt::format("; {} more are rejected", command_count - 1) : ""));
  warning.set_remedy("remove that cause; the controller repeats the command at least every 30 s");
  return warning;
}

}  // namespace clustermap::controller
