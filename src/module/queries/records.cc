// Reads of one record, and paginated lists.
#include <map>
#include <set>

#include "base/encoding.h"
#include "base/revocation.h"
#include "module/host_summary.h"
#include "module/queries/query.h"

namespace clustermap::module {
namespace {

constexpr size_t kDefaultPageSize = 1000;
constexpr size_t kMaxPageSize = 10'000;
constexpr size_t kMaxPageBytes = abi::kMaxResponseBytes / 2;
constexpr size_t kMaxCursorBytes = abi::kMaxKeyBytes / 2;

// Writes `items` and `next_cursor`. A cursor is the position of the next item, in hexadecimal.
class PageWriter {
 public:
  explicit PageWriter(const Query& query)
      : query_(query), remaining_count_(query.parameters.get_number("limit", kDefaultPageSize)) {
    query.writer.write_key("items").begin_array();
  }

  std::string_view get_first_position() const { return query_.parameters.get_text("cursor"); }

  // Returns false, and writes nothing, if the page is full.
  bool add_item(std::string_view position, std::string_view key, std::string_view value) {
    if (remaining_count_ == 0 || query_.writer.get_text().size() > kMaxPageBytes) {
      next_cursor_ = encode_hex(position);
      return false;
    }
    --remaining_count_;
    map::write_item(query_.writer, query_.records, key, value);
    return true;
  }

  Status finish_page() {
    query_.writer.end_array();
    query_.writer.write_nullable_field("next_cursor", next_cursor_);
    return {};
  }

 private:
  const Query& query_;
  size_t remaining_count_;
  std::string next_cursor_;
};

using Filter = bool (*)(const JsonValue& parameters, std::string_view value);

// Lists the records under `prefix`, or the indexed records if it is an index prefix.
Status list_records(const Query& query, std::string_view prefix, Filter is_selected = nullptr) {
  PageWriter page(query);
  const bool is_index = prefix.starts_with(kIndexPrefix);
  const auto add_record = [&](std::string_view key, std::string_view value) {
    const std::string_view position = key.substr(prefix.size());
    if (is_index) {
      key = value;
      value = query.records.find_record(key).value_or("");
    }
    return (is_selected != nullptr && !is_selected(query.parameters, value)) || page.add_item(position, key, value);
  };
  query.records.scan_records(prefix, concatenate_text(prefix, page.get_first_position()), add_record);
  return page.finish_page();
}

// Lists the records whose keys are the values of `keys_by_position`.
Status list_selected_records(const Query& query, const std::map<std::string, std::string>& keys_by_position) {
  PageWriter page(query);
  for (const auto& [position, key] : keys_by_position) {
    if (position >= page.get_first_position() &&
        !page.add_item(position, key, query.records.find_record(key).value_or("")))
      break;
  }
  return page.finish_page();
}

template <const std::string_view& kPrefix>
Status list_all_records(const Query& query) {
  return list_records(query, kPrefix);
}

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
         matches_text("rack", daemon->rack()) && matches_text("device_class", daemon->device_class());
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

Status list_daemons(const Query& query) {
  const std::string_view host = query.parameters.get_text("host");
  if (!host.empty()) return list_records(query, make_host_index_prefix(host), is_daemon_selected);
  const std::string_view rack = query.parameters.get_text("rack");
  if (!rack.empty()) return list_records(query, make_rack_index_prefix(rack), is_daemon_selected);
  if (const auto hosts = find_matching_hosts(query)) return list_host_daemons(query, *hosts);
  return list_records(query, map::kDaemonPrefix, is_daemon_selected);
}

Status list_clients(const Query& query) {
  const std::string_view name_prefix = query.parameters.get_text("prefix");
  if (!query.parameters.has_member("pool")) return list_records(query, map::make_client_key(name_prefix));
  const auto pool = get_pool(query.records, query.parameters.get_text("pool"), "pool");
  RETURN_IF_ERROR(pool);
  return list_records(query, make_grant_index_prefix((*pool)->id()).append(name_prefix));
}

Status list_overrides(const Query& query) {
  const JsonValue* daemon_id = query.parameters.find_member("daemon");
  std::string prefix =
      daemon_id == nullptr ? std::string(map::kOverridePrefix) : make_override_index_prefix(daemon_id->number);
  if (query.parameters.has_member("pool")) {
    const auto pool = get_pool(query.records, query.parameters.get_text("pool"), "pool");
    RETURN_IF_ERROR(pool);
    prefix += map::format_key_number((*pool)->id());
  }
  return list_records(query, prefix);
}

Status list_covering_entries(const Query& query) {
  const auto address = map::parse_ip_address(query.parameters.get_text("address"));
  if (!address) return make_error(kInvalidParameter, "address", "address is invalid: ", address.error().message);
  std::map<std::string, std::string> keys_by_range;
  for (uint32_t prefix_length = 0; prefix_length <= address->get_bit_count(); ++prefix_length) {
    const std::string range = map::format_address_range(map::make_address_range(*address, prefix_length));
    const std::string key = map::make_address_blocklist_key(range);
    if (query.records.find_record(key)) keys_by_range.emplace(range, key);
  }
  return list_selected_records(query, keys_by_range);
}

Status list_blocklist(const Query& query) {
  const std::string_view client = query.parameters.get_text("client");
  if (query.parameters.has_member("address")) {
    if (!client.empty()) return make_error(kInvalidParameter, "client", "client and address exclude each other");
    return list_covering_entries(query);
  }
  if (client.empty()) return list_records(query, map::kBlocklistPrefix);
  return list_records(query, map::make_instance_blocklist_key(client, ""));
}

// Ordered by name, so that no cursor contains a token's hash.
Status list_tokens(const Query& query) {
  std::map<std::string, std::string> keys_by_name;
  RETURN_IF_ERROR(
      visit_decoded<fb::Token>(query.records, map::kTokenPrefix, [&](std::string_view key, const fb::Token& token) {
        // A repair can add a second token with the same name.
        for (std::string name = token.name()->str(); !keys_by_name.emplace(name, key).second;) name += ' ';
        return Status();
      }));
  return list_selected_records(query, keys_by_name);
}

// Writes the record at `key`, which the parameter `field` names.
Status read_record(const Query& query, std::string_view key, std::string_view kind, std::string_view field) {
  const auto value = query.records.find_record(key);
  if (!value)
    return make_error(kNotFound, field, kind, " ", truncate_input(query.parameters.get_text(field)), " does not exist");
  map::write_item(query.writer.write_key("item"), query.records, key, *value);
  return {};
}

Status read_daemon(const Query& query) {
  return read_record(query, map::make_daemon_key(query.parameters.get_number("id")), "daemon", "id");
}

Status read_client(const Query& query) {
  return read_record(query, map::make_client_key(query.parameters.get_text("name")), "client", "name");
}

Status read_pool(const Query& query) {
  const auto pool = get_pool(query.records, query.parameters.get_text("name"), "name");
  RETURN_IF_ERROR(pool);
  return read_record(query, map::make_pool_key((*pool)->id()), "pool", "name");
}

Status validate_cursor(JsonValue& value) {
  auto position = decode_hex(value.text);
  if (!position || position->size() > kMaxCursorBytes) return make_value_error("the next_cursor of the previous page");
  value.text = std::move(*position);
  return {};
}

constexpr std::array<std::string_view, 2> kBooleanNames = {"false", "true"};
constexpr Field kLimit{"limit", validate_decimal<1, kMaxPageSize>, kOptional};
constexpr Field kCursor{"cursor", validate_cursor, kOptional};
constexpr Field kPoolFilter{"pool", validate_name, kOptional};

constexpr Field kPageParameters[] = {kLimit, kCursor};
constexpr Field kDaemonParameters[] = {
    kLimit,
    kCursor,
    {"host", validate_name, kOptional},
    {"rack", validate_name, kOptional},
    {"device_class", validate_name, kOptional},
    {"up", validate_choice<kBooleanNames>, kOptional},
    {"in", validate_choice<kBooleanNames>, kOptional},
};
constexpr Field kClientParameters[] = {kLimit, kCursor, kPoolFilter, {"prefix", validate_name, kOptional}};
constexpr Field kOverrideParameters[] = {
    kLimit, kCursor, kPoolFilter, {"daemon", validate_decimal<0, kMaxDaemonId>, kOptional}};
constexpr Field kBlocklistParameters[] = {
    kLimit, kCursor, {"client", validate_name, kOptional}, {"address", validate_string, kOptional}};
constexpr Field kIdParameters[] = {{"id", validate_decimal<0, kMaxDaemonId>}};
constexpr Field kNameParameters[] = {{"name", validate_name}};

}  // namespace

const Route kDaemonList{"/v1/daemons", kDaemonParameters, list_daemons};
const Route kDaemonItem{"/v1/daemons/", kIdParameters, read_daemon};
const Route kPoolList{"/v1/pools", kPageParameters, list_all_records<map::kPoolPrefix>};
const Route kPoolItem{"/v1/pools/", kNameParameters, read_pool};
const Route kClientList{"/v1/clients", kClientParameters, list_clients};
const Route kClientItem{"/v1/clients/", kNameParameters, read_client};
const Route kBlocklistList{"/v1/blocklist", kBlocklistParameters, list_blocklist};
const Route kOverrideList{"/v1/overrides", kOverrideParameters, list_overrides};
const Route kFlagList{"/v1/flags", kPageParameters, list_all_records<map::kFlagPrefix>};
const Route kTokenList{"/v1/tokens", kPageParameters, list_tokens};
const Route kRelayList{"/v1/relays", kPageParameters, list_all_records<map::kRelayPrefix>};
const Route kRevocationList{"/v1/revocations", kPageParameters, list_all_records<kRevocationPrefix>};
const Route kAgentList{"/v1/agents", kPageParameters, list_all_records<map::kAgentPrefix>};
const Route kMemberList{"/v1/members", kPageParameters, list_all_records<map::kMemberPrefix>};

}  // namespace clustermap::module
