#include "audit_trail.h"

namespace clustermap::server {

void visit_results(const store::History& history, const std::function<bool(const pb::CommandResult&)>& visitor) {
  pb::ReplicaRequest::ListResults request;
  request.set_descending(true);
  do {
    const pb::ReplicaEvent::Results page = history.list_results(request);
    for (const pb::CommandResult& result : page.results()) {
      if (!visitor(result)) return;
    }
    request.set_first_command_index(page.next_command_index());
  } while (request.first_command_index() != 0);
}

bool is_restore_result(const pb::CommandResult& result) {
  return result.kind() == pb::Command::REPAIR &&
         get_text(nlohmann::json::parse(result.body(), nullptr, /*allow_exceptions=*/false), "type") ==
             "cluster.restore";
}

std::string get_text(const nlohmann::json& command, const char* name) {
  const auto field = command.find(name);
  return field != command.end() && field->is_string() ? field->get<std::string>() : "";
}

}  // namespace clustermap::server
