// The audit trail.
#include <fmt/format.h>

#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

// A leader uses its own clock within 500 ms of the majority's, so timestamps step back by up to twice that. A larger
// step follows only timestamps that were ahead of the true time.
constexpr int64_t kMaxTimestampStepMs = 1000;

// A search for the first command whose timestamp is at least `time_ms`. Bisection finds the first one that is at most
// kMaxTimestampStepMs earlier, whose index is in [low, high], and a linear scan continues from there.
struct TimeSearch {
  ExchangePtr exchange;
  int64_t time_ms;
  std::function<void(CommandIndex)> on_found;
  CommandIndex low = 1;
  CommandIndex high = kMaxInteger;
};

void continue_search(Services& services, TimeSearch search) {
  const bool is_scanning = search.low >= search.high;
  const CommandIndex middle = search.low + (is_scanning ? 0 : (search.high - search.low) / 2);
  pb::ReplicaRequest request;
  request.mutable_list_results()->set_first_command_index(middle);
  if (!is_scanning) request.mutable_list_results()->set_limit(1);
  const std::string principal = search.exchange->caller.principal;
  services.history.send_lookup(
      principal, std::move(request),
      [&services, is_scanning, middle, search = std::move(search)](const pb::ReplicaEvent& reply) mutable {
        if (reply.has_error())
          return search.exchange->send_response(make_error_response(*search.exchange, 503, reply.error()));
        const auto& results = reply.results().results();
        if (is_scanning) {
          for (const pb::CommandResult& result : results) {
            if (result.timestamp_ms() >= search.time_ms) return search.on_found(search.low);
            search.low = result.command_index() + 1;
          }
          if (results.empty() || reply.results().next_command_index() == 0) return search.on_found(search.low);
        } else if (results.empty() || results[0].timestamp_ms() + kMaxTimestampStepMs >= search.time_ms) {
          search.high = middle;
        } else {
          search.low = results[0].command_index() + 1;
        }
        continue_search(services, std::move(search));
      });
}

void send_results(Services& services, const ExchangePtr& exchange, pb::ReplicaRequest request, CommandIndex since) {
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

void handle_list_results(Services& services, const ExchangePtr& exchange) {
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
  continue_search(services, {exchange, *time_ms, send_from});
}

}  // namespace clustermap::gateway
