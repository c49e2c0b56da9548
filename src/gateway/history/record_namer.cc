#include "gateway/history/record_namer.h"

#include <fmt/format.h>

#include "map/attributes.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/record_json.h"
#include "map/snapshots.h"

namespace clustermap::gateway {

void RecordNamer::observe_write(std::string_view key, std::optional<std::string_view> value) {
  if (!value || !key.starts_with(map::kPoolPrefix)) return;
  if (const auto* pool = map::decode_record<fb::Pool>(*value)) past_pool_names_[pool->id()] = pool->name()->str();
}

std::string RecordNamer::format_pool_name(PoolId id, bool prefers_current_name) const {
  const auto* pool = map::find_decoded<fb::Pool>(records_, map::make_pool_key(id));
  const auto past_name = past_pool_names_.find(id);
  if (past_name != past_pool_names_.end() && (pool == nullptr || !prefers_current_name)) return past_name->second;
  return pool == nullptr ? "#" + std::to_string(id) : pool->name()->str();
}

std::string RecordNamer::format_name(std::string_view key) const {
  const map::ItemType* type = map::find_item_type(key);
  if (type == nullptr) return std::string(key);
  const std::string_view prefix = type->prefix;
  const std::string_view suffix = key.substr(prefix.size());
  const std::string_view head = suffix.substr(0, suffix.find('/'));
  const std::string_view tail = suffix.substr(suffix.find('/') + 1);
  if (prefix == map::kDaemonPrefix || prefix == map::kMemberPrefix || prefix == map::kAliveGroupPrefix ||
      prefix == map::kTombstonePrefix) {
    return std::to_string(map::parse_key_number(key));
  }
  if (prefix == map::kPoolPrefix) return format_pool_name(map::parse_key_number(key), false);
  if (prefix == map::kSnapshotCounterPrefix) return format_pool_name(map::parse_key_number(key), true);
  if (prefix == map::kRemovedSnapshotPrefix) {
    const std::string_view last_id = tail.substr(std::min(tail.find_first_not_of('0'), tail.size()));
    return fmt::format("{} {}", format_pool_name(map::parse_key_number(head), true), last_id);
  }
  if (prefix == map::kOverridePrefix || prefix == map::kActingGroupPrefix) {
    return fmt::format("{} {}", format_pool_name(map::parse_key_number(head), true), map::parse_key_number(key));
  }
  if (prefix == map::kNamespacePrefix)
    return fmt::format("{} {}", format_pool_name(map::parse_key_number(head), true), tail);
  if (prefix == map::kBlocklistPrefix) {
    const size_t slash_index = tail.find('/');
    if (head != "instance") return std::string(tail);
    return fmt::format("{} {}", tail.substr(0, slash_index), tail.substr(slash_index + 1));
  }
  if (prefix != map::kFlagPrefix && prefix != map::kAttributePrefix) return std::string(suffix);
  const auto scope = map::parse_attribute_scope(head);
  if (!scope || scope->kind != map::AttributeScope::Kind::kPool) return fmt::format("{} {}", head, tail);
  return fmt::format("pool:{} {}", format_pool_name(scope->id, true), tail);
}

}  // namespace clustermap::gateway
