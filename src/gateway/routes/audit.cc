// The audit trail.
#include <fmt/format.h>

#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

// Calls `on_found` with the index of the first command whose timestamp is at least `time_ms`.
void find_first_command(const HistoryServices& services, const ExchangePtr& exchange, int64_t time_ms,
                        const std::function<void(CommandIndex)>& on_found) {
  pb::ReplicaRequest request;
  request.mutable_list_results()->set_min_timestamp_ms(time_ms);
  services.history.send_lookup(exchange->caller.principal, std::move(request),
                               [=, &services](const pb::ReplicaEvent& reply) {
                                 if (reply.has_error())
                                   return exchange->send_response(make_error_response(*exchange, 503, reply.error()));
                                 const pb::ReplicaEvent::Results& page = reply.results();
                                 if (page.next_command_index() != 0)
                                   return find_first_command(services, exchange, time_ms, on_found);
                                 on_found(page.results().empty() ? kMaxInteger : page.results(0).command_index());
                               });
}

void send_results(const HistoryServices& services, const ExchangePtr& exchange, pb::ReplicaRequest request,
                  CommandIndex since) {
  pb::ReplicaRequest::ListResults& list = *request.mutable_list_results();
  if (!list.descending()) list.set_first_command_index(std::max<CommandIndex>(list.first_command_index(), since));
  services.history.serve_read(
      exchange, std::move(request),
      [since, caller = exchange->caller,
       state_fields = describe_state(services.replica.get_state(), exchange->is_stale)](const pb::ReplicaEvent& reply) {
        Json::array_t items;
        for (const pb::CommandResult& result : reply.results().results()) {
          // An execution that the leader or the gateway repeats is no outcome of its request.
          const std::string& code = result.error().code();
          if (result.command_index() < since || code == ErrorCode::kFuelUnderestimated ||
              code == ErrorCode::kStaleEvidence)
            continue;
          Json& item = items.emplace_back(describe_result(result));
          item["principal"] = result.principal();
          item["timestamp_ms"] = result.timestamp_ms();
          if (result.has_has_published_writes()) item["has_published_writes"] = result.has_published_writes();
          add_command_body(item, result.body(), caller);
        }
        const CommandIndex next_index = reply.results().next_command_index();
        return make_json_response(
            make_page(state_fields, std::move(items), next_index < since ? CommandIndex{} : next_index));
      });
}

}  // namespace

void handle_list_results(const HistoryServices& services, const ExchangePtr& exchange) {
  Parameters& parameters = exchange->parameters;
  const std::string& order = parameters.try_emplace("order", "asc").first->second;
  if (order != "asc" && order != "desc") throw_invalid_parameter("order", "must be 'asc' or 'desc'");
  pb::ReplicaRequest request;
  pb::ReplicaRequest::ListResults& list = *request.mutable_list_results();
  list.set_first_command_index(find_integer(parameters, "cursor").value_or(0));
  list.set_descending(order == "desc");
  list.set_limit(get_limit(parameters));
  if (!parameters["principal"].empty()) list.set_principal(parameters["principal"]);

  const auto send_from = std::bind_front(send_results, std::ref(services), exchange, std::move(request));
  const std::string& since = parameters["since"];
  if (since.find_first_not_of("0123456789") == std::string::npos)
    return send_from(find_integer(parameters, "since").value_or(0));
  const auto time_ms = parse_time_ms(since);
  if (!time_ms) {
    throw_invalid_parameter("since",
                            fmt::format("must be a log index or a time such as 2027-01-31T14:30:00Z, not '{}'", since));
  }
  find_first_command(services, exchange, *time_ms, send_from);
}

}  // namespace clustermap::gateway
