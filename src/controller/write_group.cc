#include "controller/write_group.h"

#include <algorithm>

#include "map/placement_inputs.h"

namespace clustermap::controller {
namespace {

template <typename Table>
const Table* decode_write(const pb::Write& write) {
  return write.has_value() ? map::decode_record<Table>(write.value()) : nullptr;
}

bool differs_only_in_weight(const fb::Daemon& left, const fb::Daemon& right) {
  fb::DaemonT copy = map::unpack_record(left);
  copy.weight = right.weight();
  return map::has_same_position(map::decode_record<fb::Daemon>(map::encode_record(copy)), &right);
}

}  // namespace

bool WriteGroup::add_variant(Entry& entry, const pb::Write& write) {
  if (write.key().starts_with(map::kOverridePrefix)) {
    const std::string_view key = write.key();
    entry.varied_pg.emplace(map::parse_key_number(key.substr(0, key.rfind('/'))), map::parse_key_number(key));
    return true;
  }
  if (!write.key().starts_with(map::kDaemonPrefix)) return false;
  const auto* daemon = decode_write<fb::Daemon>(write);
  const auto* lowest = decode_write<fb::Daemon>(entry.write);
  if (daemon == nullptr || lowest == nullptr || !differs_only_in_weight(*lowest, *daemon)) return false;
  if (!entry.highest_write) entry.highest_write = entry.write;
  if (daemon->weight() < lowest->weight()) {
    entry.write = write;
  } else if (daemon->weight() > decode_write<fb::Daemon>(*entry.highest_write)->weight()) {
    entry.highest_write = write;
  }
  return true;
}

bool WriteGroup::add_writes(const Writes& writes, bool may_vary) {
  if (std::ranges::none_of(writes, [this](const pb::Write& write) { return contains_key(write.key()); })) {
    for (const pb::Write& write : writes) entries_.insert_or_assign(write.key(), Entry{write});
    return true;
  }
  if (!may_vary || writes.size() != 1 || !add_variant(entries_.at(writes[0].key()), writes[0])) return false;
  has_variants_ = true;
  return true;
}

Writes WriteGroup::list_writes() const {
  Writes writes;
  for (const auto& [key, entry] : entries_) *writes.Add() = entry.write;
  return writes;
}

Writes WriteGroup::list_highest_weights() const {
  Writes writes;
  for (const auto& [key, entry] : entries_) {
    if (entry.highest_write) *writes.Add() = *entry.highest_write;
  }
  return writes;
}

std::vector<std::pair<PoolId, uint32_t>> WriteGroup::list_varied_pgs() const {
  std::vector<std::pair<PoolId, uint32_t>> pgs;
  for (const auto& [key, entry] : entries_) {
    if (entry.varied_pg) pgs.push_back(*entry.varied_pg);
  }
  return pgs;
}

}  // namespace clustermap::controller
