#include "gateway/history/past_pools.h"

#include "map/attributes.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

template <typename Table>
uint64_t decode_version(const pb::Write& write, std::string_view prefix) {
  const auto* record = write.key().starts_with(prefix) ? map::decode_record<Table>(write.value()) : nullptr;
  return record == nullptr ? 0 : record->version();
}

}  // namespace

std::string decode_pool_name(std::optional<std::string_view> value) {
  const auto* pool = map::decode_record<fb::Pool>(value.value_or(""));
  return pool == nullptr ? std::string() : pool->name()->str();
}

void PastPools::enter_epoch(const pb::EpochDelta& delta) {
  epoch_ = delta.epoch();
  values_.clear();
  deleted_keys_.clear();
  for (const pb::Write& write : delta.writes()) {
    if (!write.has_value() && write.key().starts_with(map::kPoolPrefix)) deleted_keys_.insert(write.key());
  }
  if (epoch_ >= first_known_epoch_) return;
  for (const pb::Write& write : delta.writes()) {
    newest_version_ = std::max({newest_version_, decode_version<fb::Client>(write, map::kClientPrefix),
                                decode_version<fb::Pool>(write, map::kPoolPrefix),
                                decode_version<fb::Override>(write, map::kOverridePrefix),
                                decode_version<fb::ActingGroup>(write, map::kActingGroupPrefix),
                                decode_version<fb::Attribute>(write, map::kAttributePrefix)});
  }
}

std::string PastPools::find_replaced_name(std::string_view key) const {
  is_incomplete_ |= epoch_ < first_known_epoch_;
  const auto entry = former_names_->find({std::string(key), epoch_});
  return entry == former_names_->end() ? std::string() : entry->second;
}

std::string PastPools::find_name(const std::string& key) const {
  // A later pool may have the same id.
  if (deleted_keys_.contains(key)) return find_replaced_name(key);
  const auto* current = map::find_decoded<fb::Pool>(records_, key);
  // Most pools have not been written since, which saves the scan of the history.
  if (current != nullptr && current->version() <= newest_version_) return current->name()->str();
  is_incomplete_ |= epoch_ < first_known_epoch_;
  const auto later = former_names_->upper_bound({key, epoch_});
  if (later != former_names_->end() && later->first.first == key) return later->second;
  return current == nullptr ? find_replaced_name(key) : current->name()->str();
}

std::optional<std::string_view> PastPools::find_record(std::string_view key) const {
  if (!key.starts_with(map::kPoolPrefix)) return records_.find_record(key);
  auto entry = values_.find(key);
  if (entry == values_.end()) {
    fb::PoolT pool;
    pool.id = map::parse_key_number(key);
    pool.name = find_name(std::string(key));
    entry = values_.emplace(key, pool.name.empty() ? std::string() : map::encode_record(pool)).first;
  }
  return entry->second.empty() ? std::nullopt : std::optional<std::string_view>(entry->second);
}

}  // namespace clustermap::gateway
