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

std::optional<std::map<std::string, bool>> find_repaired_keys(const pb::CommandResult& result) {
  const auto description = nlohmann::json::parse(result.body(), nullptr, /*allow_exceptions=*/false);
  const std::string type = get_text(description, "type");
  std::map<std::string, bool> is_deleted;
  if (type == "cluster.restore" || type == "repair.rebuild" || type.starts_with("revocation.")) return is_deleted;
  if (type != "repair") return std::nullopt;
  for (const bool is_deletion : {false, true}) {
    for (const nlohmann::json& key : description.value(is_deletion ? "delete" : "put", nlohmann::json::array())) {
      if (!key.is_string()) return std::nullopt;
      is_deleted[key.get<std::string>()] = is_deletion;
    }
  }
  return is_deleted.empty() ? std::nullopt : std::optional(is_deleted);
}

std::string get_text(const nlohmann::json& command, const char* name) {
  const auto field = command.find(name);
  return field != command.end() && field->is_string() ? field->get<std::string>() : "";
}

}  // namespace clustermap::server
