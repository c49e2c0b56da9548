#include "module/queries/daemons.h"

#include <set>

#include "module/host_summary.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

bool is_daemon_selected(const JsonValue& parameters, std::string_view value) {
  const auto* daemon = map::decode_record<fb::Daemon>(value);
  if (daemon == nullptr) return true;
  const auto matches_text = [&](std::string_view name, const flatbuffers::String* text) {
    return parameters.get_text(name, map::to_view(text)) == map::to_view(text);
  };
  const auto matches_state = [&](std::string_view name, bool state) {
    return parameters.get_number(name, state) == state;
  };
  return matches_state("up", daemon->up()) && matches_state("in", daemon->is_in()) &&
         matches_text("rack", daemon->rack()) && matches_text("site", daemon->site()) &&
         matches_text("device_class", daemon->device_class());
}

// Returns the hosts whose summaries match the filters, or nullopt if they have so many daemons that a scan is cheaper.
std::optional<std::set<std::string>> find_matching_hosts(const Query& query) {
  const size_t max_daemon_count = std::min<size_t>(read_totals(query.records).daemon_count / 4, kMaxPageSize);
  std::set<std::string> hosts;
  size_t daemon_count = 0;
  bool is_selective = true;
  query.records.scan_records(kHostSummaryPrefix, {}, [&](std::string_view key, std::string_view value) {
    const HostSummaryKey names = parse_summary_key(key);
    if (query.parameters.get_text("device_class", names.device_class) != names.device_class) return true;
    const auto* summary = map::decode_record<fb::HostSummary>(value);
    const auto matches_state = [&](std::string_view name, uint32_t true_count) {
      const JsonValue* state = query.parameters.find_member(name);
      return state == nullptr || (state->number != 0 ? true_count > 0 : true_count < summary->daemon_count());
    };
    if (summary != nullptr && matches_state("up", summary->up_count()) && matches_state("in", summary->in_count())) {
      hosts.emplace(names.host);
      daemon_count += summary->daemon_count();
    }
    is_selective = summary != nullptr && daemon_count <= max_daemon_count;
    return is_selective;
  });
  return is_selective ? std::optional(std::move(hosts)) : std::nullopt;
}

Status list_host_daemons(const Query& query, const std::set<std::string>& hosts) {
  std::map<std::string, std::string> keys_by_id;
  const auto add_daemon = [&](std::string_view key, std::string_view value) {
    if (is_daemon_selected(query.parameters, value)) keys_by_id.emplace(key.substr(map::kDaemonPrefix.size()), key);
    return Status();
  };
  for (const std::string& host : hosts) {
    RETURN_IF_ERROR(visit_records(query.records, make_host_index_prefix(host), add_daemon));
  }
  return list_selected_records(query, keys_by_id);
}

}  // namespace

Status list_daemons(const Query& query) {
  const std::string_view host = query.parameters.get_text("host");
  if (!host.empty()) return list_records(query, make_host_index_prefix(host), is_daemon_selected);
  const std::string_view rack = query.parameters.get_text("rack");
  if (!rack.empty()) return list_records(query, make_rack_index_prefix(rack), is_daemon_selected);
  const std::string_view site = query.parameters.get_text("site");
  if (!site.empty()) return list_records(query, make_site_index_prefix(site), is_daemon_selected);
  if (const auto hosts = find_matching_hosts(query)) return list_host_daemons(query, *hosts);
  return list_records(query, map::kDaemonPrefix, is_daemon_selected);
}

}  // namespace clustermap::module
