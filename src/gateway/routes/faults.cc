// Faults after commit, which the replica stores and whose id is the log index, and faults before commit.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "gateway/routes/routes.h"
#include "protocol/quarantine.h"
#include "sandbox/fault_bundle.h"

namespace clustermap::gateway {
namespace {

// Runs on the background thread.
using FaultRenderer = std::function<Response(const std::string& id, const pb::CommandResult& result)>;

Json describe_cause(const pb::Fault& fault) {
  return {{"stage", fault.stage()},
          {"fault", fault.kind()},
          {"module_hash", fault.module_hash()},
          {"function", fault.function()},
          {"detail", fault.detail()}};
}

Json describe_fault(const std::string& id, const pb::CommandResult& result, const Caller& caller) {
  const bool is_committed = result.command_index() != 0;
  Json item{{"id", id},
            {"status", is_committed ? "rejected" : "refused"},
            {"log_index", is_committed ? Json(result.command_index()) : Json()},
            {"timestamp_ms", result.timestamp_ms()},
            {"principal", result.principal()},
            {"request_id", result.request_id()}};
  item.update(describe_cause(result.error().fault()));
  if (result.error().has_command_index()) item["command_index"] = result.error().command_index();
  add_command_body(item, result.body(), caller);
  return item;
}

Json make_empty_group(const Json& item) {
  Json group;
  for (const char* name : {"stage", "fault", "module_hash", "function", "detail"}) group[name] = item[name];
  group.update({{"count", 0},
                {"latest_id", item["id"]},
                {"latest_timestamp_ms", item["timestamp_ms"]},
                {"principals", Json::array()}});
  return group;
}

// `items` is ordered newest first, and so is the result. A group has the `detail` of its newest item.
// Each of `other_items` counts only if `items` lack its cause, so that a frequent cause hides no rare one.
Json::array_t group_by_cause(const Json::array_t& items, const Json::array_t& other_items) {
  Json::array_t groups;
  std::map<std::array<std::string, 4>, size_t> group_indexes;
  for (size_t index = 0; index < items.size() + other_items.size(); ++index) {
    const Json& item = index < items.size() ? items[index] : other_items[index - items.size()];
    const std::array<std::string, 4> cause{item["stage"], item["fault"], item["module_hash"], item["function"]};
    const auto [entry, is_new] = group_indexes.emplace(cause, groups.size());
    if (is_new) groups.push_back(make_empty_group(item));
    if (!is_new && index >= items.size()) continue;
    Json& group = groups[entry->second];
    group["count"] = group["count"].get<size_t>() + 1;
    auto& principals = group["principals"].get_ref<Json::array_t&>();
    if (std::ranges::count(principals, item["principal"]) == 0) principals.push_back(item["principal"]);
  }
  return groups;
}

void render_fault(const FaultServices& services, const ExchangePtr& exchange, const FaultRenderer& render) {
  const std::string& id = exchange->path_argument;
  const Error not_found{ErrorCode::kNotFound, fmt::format("fault '{}' does not exist or is no longer retained", id)};
  for (const auto& report : services.faults.get_list().get_reports()) {
    if (report->id() != id) continue;
    return services.history.serve_read(exchange, std::nullopt, [render, report](const pb::ReplicaEvent&) {
      return render(report->id(), report->result());
    });
  }
  CommandIndex index = 0;
  if (!absl::SimpleAtoi(id, &index)) return send_error(*exchange, not_found);
  services.history.serve_read(
      exchange, make_faults_request(index, 1),
      [render, index, missing = make_error_response(*exchange, not_found)](const pb::ReplicaEvent& reply) {
        const auto& results = reply.results().results();
        return results.empty() || results[0].command_index() != index ? missing
                                                                      : render(std::to_string(index), results[0]);
      });
}

}  // namespace

void handle_list_faults(const FaultServices& services, const ExchangePtr& exchange) {
  const auto cursor = find_integer(exchange->parameters, "cursor", 1);
  const uint32_t limit = get_limit(exchange->parameters);
  // The first page also has the newest faults before commit.
  const auto& retained = services.faults.get_list().get_reports();
  std::vector reports(retained.rbegin(), retained.rend());
  reports.resize(cursor ? 0 : std::min<size_t>(reports.size(), limit));
  services.history.serve_read(
      exchange, make_faults_request(cursor.value_or(0), limit),
      [reports, latest_reports = cursor ? FaultList::Reports() : services.faults.list_latest_by_cause(),
       caller = exchange->caller,
       state_fields = describe_state(services.replica.get_state(), exchange->is_stale)](const pb::ReplicaEvent& reply) {
        Json::array_t items;
        for (const pb::CommandResult& result : reply.results().results()) {
          items.push_back(describe_fault(std::to_string(result.command_index()), result, caller));
        }
        for (const auto& report : reports) items.push_back(describe_fault(report->id(), report->result(), caller));
        std::ranges::sort(items, std::greater(),
                          [](const Json& item) { return std::tie(item["timestamp_ms"], item["log_index"]); });
        Json::array_t latest_items;
        for (const auto& report : latest_reports)
          latest_items.push_back(describe_fault(report->id(), report->result(), caller));
        Json::array_t groups = group_by_cause(items, latest_items);
        Json page = make_page(state_fields, std::move(items), reply.results().next_command_index());
        page["groups"] = std::move(groups);
        return make_json_response(page);
      });
}

void handle_get_fault(const FaultServices& services, const ExchangePtr& exchange) {
  render_fault(services, exchange,
               [caller = exchange->caller, is_stale = exchange->is_stale](const std::string& id,
                                                                          const pb::CommandResult& result) {
                 return make_json_response({{"stale", is_stale}, {"item", describe_fault(id, result, caller)}});
               });
}

void handle_get_fault_bundle(const FaultServices& services, const ExchangePtr& exchange) {
  render_fault(services, exchange,
               [records = services.replica.get_state().records, directory = services.config.module_directory](
                   const std::string&, const pb::CommandResult& result) {
                 try {
                   auto bundle = sandbox::export_fault_bundle(result, records, directory);
                   if (!bundle) return make_error_response({}, bundle.error());
                   return Response{200, *std::move(bundle), "application/octet-stream"};
                 } catch (const QuarantineError& error) {
                   return make_error_response({}, {ErrorCode::kUnavailable, error.what()});
                 }
               });
}

}  // namespace clustermap::gateway
