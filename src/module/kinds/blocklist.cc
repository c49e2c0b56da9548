#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords&, std::string_view key, const fb::BlocklistEntry& entry,
                    const fb::BlocklistEntry*) {
  const std::string_view client = to_view(entry.client());
  const std::string_view instance_id = to_view(entry.instance_id());
  if (entry.address() == nullptr) {
    REQUIRE(map::is_valid_name(client) && map::is_valid_name(instance_id));
    REQUIRE(key == map::make_instance_blocklist_key(client, instance_id));
    return {};
  }
  const auto range = map::parse_address_range(to_view(entry.address()));
  REQUIRE(range && key == map::make_address_blocklist_key(map::format_address_range(*range)));
  REQUIRE(client.empty() && instance_id.empty());
  return {};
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

constexpr Field kBlocklistParameters[] = {
    kLimit,
    kCursor,
    {"client", kName, "Only this client", kOptional},
    {"address", kString, "Only entries that cover this IP address, instead of `client`", kOptional},
};
constexpr Route kBlocklistRoutes[] = {
    {"/v1/blocklist", "List blocklist entries", kBlocklistParameters, list_blocklist}};
constexpr RecordRules<fb::BlocklistEntry> kBlocklistRules{
    .prefix = map::kBlocklistPrefix, .check_record = check_record, .routes = kBlocklistRoutes};

}  // namespace

const RecordKind kBlocklistKind = make_record_kind<fb::BlocklistEntry, kBlocklistRules>();

}  // namespace clustermap::module
