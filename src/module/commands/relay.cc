#include "module/commands/relay.h"

#include <algorithm>

#include "base/revocation.h"
#include "module/commands/removal_marks.h"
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

std::string make_relay_revocation_key(std::string_view name) { return make_revocation_key(make_relay_name(name)); }

Status add_relay(Transaction& transaction, const Command& command) {
  fb::RelayT relay;
  relay.name = command.fields.get_text("name");
  const std::string key = map::make_relay_key(relay.name);
  const auto* previous = map::find_decoded<fb::Relay>(transaction, key);
  relay.rack = command.fields.get_text("rack", previous == nullptr ? "" : map::to_view(previous->rack()));
  (relay.rack.empty() ? relay.address : relay.rack_address) = command.fields.get_text("address");
  RETURN_IF_ERROR(check_record_version<fb::Relay>(transaction, command, key));
  RETURN_IF_ERROR(check_removal_condition(transaction, command, key));
  RETURN_IF_ERROR(check_spelling(command, "rack"));
  if (const std::string revocation_key = make_relay_revocation_key(relay.name);
      transaction.find_record(revocation_key)) {
    RETURN_IF_ERROR(transaction.delete_record(revocation_key));
  } else if (!transaction.find_record(key) &&
             HostRecords::count_keys(make_relay_revocation_key(""), kMaxRemovedRelayCount) == kMaxRemovedRelayCount) {
    // The limit applies here because a removal must always succeed.
    return make_error(kLimitExceeded, "name", "the map has ", kMaxRemovedRelayCount,
                      " removed relays; use one of their names, or remove the revocation of an expired certificate");
  }
  return transaction.put_record(key, relay);
}

Status remove_relay(Transaction& transaction, const Command& command) {
  const std::string_view name = command.fields.get_text("name");
  RETURN_IF_ERROR(
      delete_existing_record<fb::Relay>(transaction, command, map::make_relay_key(name), "name", "relay ", name));
  mark_removal(transaction, map::make_relay_key(name));
  fb::RevocationT revocation;
  revocation.subject = make_relay_name(name);
  revocation.reason = "removed";
  revocation.revoked_at_ms = transaction.get_header().timestamp_ms;
  return transaction.put_record(make_relay_revocation_key(name), revocation);
}

void estimate_relay_fuel(const RecordReader&, const JsonValue&, FuelEstimate& estimate) {
  estimate.add_records(map::kRelayPrefix);
  estimate.add_records(make_relay_revocation_key(""));
}

constexpr ValueType kEndpoint{
    .kind = ValueType::Kind::kString, .name = "Endpoint", .syntax = "HOST:PORT", .validate_value = validate_endpoint};
constexpr Field kRelayFields[] = {
    {"name", kName, "The relay name"},
    {"address", kEndpoint, "Its address for subscribers"},
    {"rack", kNameOrEmpty, "The only rack that it serves and may speak for; empty for all (default: unchanged, or all)",
     kOptional},
    kRemovalCondition};

constexpr CommandType kRelayTypes[] = {
    {.name = "relay.add",
     .role = Role::kOperator,
     .summary = "Admit and publish a relay, or replace its address and rack",
     .fields = kRelayFields,
     .example = R"({"name": "edge-1", "address": "127.0.0.1:7502"})",
     .apply_command = add_relay,
     .estimate_fuel = estimate_relay_fuel},
    {.name = "relay.remove",
     .role = Role::kOperator,
     .summary = "Remove a standalone relay and revoke its certificates",
     .fields = std::span(kRelayFields).first(1),
     .example = R"({"name": "edge-1"})",
     .apply_command = remove_relay,
     .is_priority = true},
};

}  // namespace

Status check_relay_count(const Transaction& transaction) {
  const auto adds_relay = [](const Transaction::Change& change) {
    return !change.previous_value && change.key.starts_with(map::kRelayPrefix);
  };
  if (std::ranges::none_of(transaction.get_changes(), adds_relay) ||
      HostRecords::count_keys(map::kRelayPrefix, kMaxRelayCount + 1) <= kMaxRelayCount) {
    return {};
  }
  return make_error(kLimitExceeded, "name", "the map would exceed the maximum of ", kMaxRelayCount, " relays");
}

const CommandFamily kRelayCommands{"Relays", kRelayTypes};

}  // namespace clustermap::module
