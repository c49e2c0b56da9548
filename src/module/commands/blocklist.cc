#include "map/fence_commits.h"
#include "module/commands/table.h"
#include "module/instance_fences.h"
#include "module/token_scope.h"

namespace clustermap::module {
namespace {

constexpr uint32_t kMinSafeIpv4PrefixLength = 16;
constexpr uint32_t kMinSafeIpv6PrefixLength = 48;
constexpr size_t kMaxCommitRangeCount = 64;

// Sets `text` to the canonical form.
Status validate_address_range(JsonValue& value) {
  const auto range = map::parse_address_range(value.text);
  if (!range) return make_error(kInvalidArgument, "", "is invalid: ", range.error().message);
  value.text = map::format_address_range(*range);
  return {};
}

Status validate_target(const JsonValue& fields) {
  const bool has_client = fields.has_member("client");
  const bool has_instance_id = fields.has_member("instance_id");
  if (fields.has_member("address") == (has_client || has_instance_id)) {
    return make_error(kInvalidArgument, "address", "either address, or client with instance_id, is required");
  }
  if (has_client == has_instance_id) return {};
  return make_error(kInvalidArgument, has_client ? "instance_id" : "client",
                    "client and instance_id require each other");
}

std::string make_entry_key(const JsonValue& fields) {
  if (const JsonValue* address = fields.find_member("address")) return map::make_address_blocklist_key(address->text);
  return map::make_instance_blocklist_key(fields.get_text("client"), fields.get_text("instance_id"));
}

Status check_range_safety(const HostRecords& records, const Command& command, std::string_view text) {
  const map::AddressRange range = *map::parse_address_range(text);
  const uint32_t min_prefix_length = range.network.is_ipv6 ? kMinSafeIpv6PrefixLength : kMinSafeIpv4PrefixLength;
  if (range.prefix_length < min_prefix_length) {
    return require_force(command, "address", text, " is larger than a /", min_prefix_length);
  }
  // If the range contains an address of an index, it contains the least one that is not below its start.
  const auto find_first_key = [&](std::string_view prefix) {
    const auto index_key = records.seek_key(prefix, make_address_index_prefix(range.network, prefix));
    return index_key ? records.find_record(*index_key) : std::nullopt;
  };
  const auto daemon_key = find_first_key(kAddressIndexPrefix);
  if (const auto* daemon = daemon_key ? map::find_decoded<fb::Daemon>(records, *daemon_key) : nullptr) {
    for (const map::IpAddress& address : get_ip_addresses(*daemon)) {
      if (!map::contains_address(range, address)) continue;
      return require_force(command, "address", text, " contains an address of daemon ", daemon->id());
    }
  }
  const auto source_key = find_first_key(kSourceIndexPrefix);
  const auto* source = source_key ? map::find_decoded<fb::DaemonSource>(records, *source_key) : nullptr;
  if (source == nullptr) return {};
  const auto address = map::parse_ip_address(map::to_view(source->address()));
  if (!address || !map::contains_address(range, *address)) return {};
  return require_force(command, "address", text, " contains ", map::to_view(source->address()), ", from which daemon ",
                       source->id(), " connects");
}

// 0 means no expiry.
int64_t select_later_expiry(int64_t first_ms, int64_t second_ms) {
  return first_ms == 0 || second_ms == 0 ? 0 : std::max(first_ms, second_ms);
}

const fb::FenceCommits* find_fence_commits(const Transaction& transaction) {
  return map::find_decoded<fb::FenceCommits>(transaction, map::kFenceCommitsKey);
}

uint32_t compute_remaining_ttl_seconds(const Transaction& transaction, const fb::BlocklistEntry& entry) {
  const std::optional<int64_t> end_ms = map::find_ttl_end_ms(find_fence_commits(transaction), entry);
  if (!end_ms) return entry.ttl_seconds();
  const int64_t remaining_seconds = (*end_ms - transaction.get_header().timestamp_ms + 999) / 1000;
  return static_cast<uint32_t>(std::clamp<int64_t>(remaining_seconds, 0, entry.ttl_seconds()));
}

Status add_entry(Transaction& transaction, const Command& command) {
  const std::string key = make_entry_key(command.fields);
  RETURN_IF_ERROR(check_record_version<fb::BlocklistEntry>(transaction, command, key));
  fb::BlocklistEntryT entry;
  entry.address = command.fields.get_text("address");
  entry.client = command.fields.get_text("client");
  entry.instance_id = command.fields.get_text("instance_id");
  if (const auto ttl_seconds = static_cast<int64_t>(command.fields.get_number("ttl_seconds")); ttl_seconds > 0) {
    entry.expires_at_ms = transaction.get_header().timestamp_ms + ttl_seconds * 1000;
    entry.ttl_seconds = static_cast<uint32_t>(ttl_seconds);
  }
  if (const auto* previous = map::find_decoded<fb::BlocklistEntry>(transaction, key); previous != nullptr) {
    const int64_t later_expiry_ms = select_later_expiry(entry.expires_at_ms, previous->expires_at_ms());
    if (!command.is_forced) entry.expires_at_ms = later_expiry_ms;
    if (entry.expires_at_ms == 0) {
      entry.ttl_seconds = 0;
    } else if (entry.expires_at_ms == later_expiry_ms) {
      entry.ttl_seconds = std::max(entry.ttl_seconds, compute_remaining_ttl_seconds(transaction, *previous));
    }
    if (entry.expires_at_ms != later_expiry_ms) {
      RETURN_IF_ERROR(check_token_scope(transaction, command.caller, "blocklist.remove", command.fields));
      RETURN_IF_ERROR(check_fence_pools(transaction, command.caller, entry.client));
    }
  }
  if (!entry.address.empty()) RETURN_IF_ERROR(check_range_safety(transaction, command, entry.address));
  if (!entry.client.empty()) entry.owner = assign_fence_owner(transaction, command.caller, entry.client);
  register_instance_fence(transaction, entry.client, key);
  RETURN_IF_ERROR(transaction.put_record(key, entry));
  // The TTL counts from the commit of the version, so that changes even if nothing else does.
  if (entry.ttl_seconds != 0 && map::find_decoded<fb::BlocklistEntry>(transaction, key)->version() != entry.version)
    transaction.send_write(key, map::encode_record(entry));
  return {};
}

Status remove_entry(Transaction& transaction, const Command& command) {
  const std::string key = make_entry_key(command.fields);
  const std::string_view client_name = command.fields.get_text("client");
  if (transaction.find_record(key)) RETURN_IF_ERROR(check_fence_pools(transaction, command.caller, client_name));
  RETURN_IF_ERROR(delete_existing_record<fb::BlocklistEntry>(
      transaction, command, key, command.fields.has_member("address") ? "address" : "instance_id", "blocklist entry ",
      std::string_view(key).substr(map::kBlocklistPrefix.size())));
  if (client_name.empty() || has_instance_fences(transaction, client_name)) return {};
  release_fence_pools(transaction, client_name);
  release_fence_owner(transaction, client_name);
  return {};
}

Status expire_entry(Transaction& transaction, const Command& command) {
  const auto* entry = map::find_decoded<fb::BlocklistEntry>(transaction, make_entry_key(command.fields));
  if (entry != nullptr) {
    RETURN_IF_ERROR(check_version(command, entry->version()));
    if (entry->expires_at_ms() == 0 || entry->expires_at_ms() > transaction.get_header().timestamp_ms) {
      return make_error(kFailedPrecondition, "", "the entry has not expired: expires_at_ms is ",
                        entry->expires_at_ms());
    }
  }
  return remove_entry(transaction, command);
}

// Merges the two adjacent ranges whose delays differ least, which extends a TTL by at most that difference.
void merge_closest_ranges(std::vector<fb::CommitRange>& ranges) {
  const auto get_difference = [](auto range) { return std::abs(range[0].delay_ms() - range[1].delay_ms()); };
  auto first = ranges.begin();
  for (auto range = first; range + 1 != ranges.end(); ++range) {
    if (get_difference(range) < get_difference(first)) first = range;
  }
  first[1] = {first[1].last_version(), std::max(first[0].time_ms(), first[1].time_ms()),
              std::max(first[0].delay_ms(), first[1].delay_ms())};
  ranges.erase(first);
}

// The controller has seen the entries, so the timestamp of its command follows their commits.
Status record_commit_time(Transaction& transaction, const Command& command) {
  RETURN_IF_ERROR(check_record_version<fb::FenceCommits>(transaction, command, map::kFenceCommitsKey));
  const abi::InputHeader& header = transaction.get_header();
  const uint64_t last_version = command.fields.get_number("last_version");
  if (last_version >= header.command_index) {
    return make_error(kFailedPrecondition, "last_version", "last_version ", last_version,
                      " is not less than the command's log index");
  }
  const fb::FenceCommits* stored = find_fence_commits(transaction);
  fb::FenceCommitsT commits = stored == nullptr ? fb::FenceCommitsT() : map::unpack_record(*stored);
  if (!commits.ranges.empty() && last_version <= commits.ranges.back().last_version()) return {};
  const auto start_ms = std::min<uint64_t>(command.fields.get_number("start_ms"), header.timestamp_ms);
  commits.version = header.command_index;
  commits.ranges.emplace_back(last_version, header.timestamp_ms, header.timestamp_ms - static_cast<int64_t>(start_ms));
  if (commits.ranges.size() > kMaxCommitRangeCount) merge_closest_ranges(commits.ranges);
  transaction.send_write(map::kFenceCommitsKey, map::encode_record(commits));
  return {};
}

constexpr ValueType kAddressRange = make_string_type("An IP address or a CIDR range", validate_address_range);
constexpr Field kAddFields[] = {
    {"address", kAddressRange, "The address or range", kOptional},
    {"client", kName, "The client name, instead of `address`", kOptional},
    {"instance_id", kInstanceId, "The client's instance, as its session shows it", kOptional},
    {"ttl_seconds", kSeconds, "Expire after this time (default: never)", kOptional},
};
constexpr auto kTargetFields = std::span(kAddFields).first(3);
constexpr Field kCommitTimeFields[] = {
    {"last_version", kUnsigned, "The entries up to this version are committed"},
    {"start_ms", kUnsigned, "The earliest Unix time from which `expires_at_ms` of a new one counts"},
};

constexpr CommandType kBlocklistTypes[] = {
    {.name = "blocklist.add",
     .role = Role::kOrchestrator,
     .summary = "Fence an address or a client instance",
     .details = "An existing entry keeps the later expiry, unless the command is forced. The client need not exist",
     .fields = kAddFields,
     .alternatives = "address | client instance_id",
     .example = R"({"address": "192.0.2.0/24", "ttl_seconds": 3600})",
     .apply_command = add_entry,
     .validate_command = validate_target,
     .is_priority = true},
    {.name = "blocklist.remove",
     .role = Role::kOrchestrator,
     .summary = "Delete an entry",
     .details = "A range that contains the address stays in force",
     .fields = kTargetFields,
     .alternatives = "address | client instance_id",
     .example = R"({"client": "vm-1", "instance_id": "a1"})",
     .apply_command = remove_entry,
     .validate_command = validate_target},
    {.name = "blocklist.expire",
     .role = Role::kController,
     .summary = "Delete an entry if it has expired at the log entry's timestamp",
     .fields = kTargetFields,
     .alternatives = "address | client instance_id",
     .apply_command = expire_entry,
     .validate_command = validate_target},
    {.name = "blocklist.confirm",
     .role = Role::kController,
     .summary = "Record that new entries are committed, so that an outage before that shortens no TTL",
     .details = "It makes no epoch",
     .fields = kCommitTimeFields,
     .apply_command = record_commit_time},
};

}  // namespace

const CommandFamily kBlocklistCommands{"The blocklist", kBlocklistTypes};

}  // namespace clustermap::module
