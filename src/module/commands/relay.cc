#include "module/commands/table.h"

namespace clustermap::module {
namespace {

Status validate_endpoint(JsonValue& value) {
  if (const auto address = map::parse_socket_address(value.text)) {
    value.text = map::format_socket_address(*address);
    return {};
  }
  const std::string_view text = value.text;
  const std::string_view host = text.substr(0, text.find_first_of(":@+"));
  // The port of a DNS name has the syntax that it has after an IP address.
  const auto address = map::parse_socket_address(concatenate_text("0.0.0.0", text.substr(host.size())));
  if (!address || !map::is_valid_name(host)) return make_value_error("HOST:PORT, such as relay-1.example.com:7102");
  value.text = concatenate_text(host, ":", address->port);
  return {};
}

Status add_relay(Transaction& transaction, const Command& command) {
  fb::RelayT relay;
  relay.name = command.fields.get_text("name");
  relay.address = command.fields.get_text("address");
  const std::string key = map::make_relay_key(relay.name);
  RETURN_IF_ERROR(check_record_version<fb::Relay>(transaction, command, key));
  return transaction.put_record(key, relay);
}

Status remove_relay(Transaction& transaction, const Command& command) {
  const std::string_view name = command.fields.get_text("name");
  return delete_existing_record<fb::Relay>(transaction, command, map::make_relay_key(name), "name", "relay ", name);
}

constexpr Field kRelayAddFields[] = {{"name", validate_name}, {"address", validate_endpoint}};
constexpr Field kRelayRemoveFields[] = {{"name", validate_name}};

}  // namespace

const CommandType kRelayAdd{"relay.add", Role::kOperator, kRelayAddFields, add_relay};
const CommandType kRelayRemove{"relay.remove", Role::kOperator, kRelayRemoveFields, remove_relay};

}  // namespace clustermap::module
