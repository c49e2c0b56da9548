#include "module/commands/capacity_permit.h"

#include <bit>

#include "map/capacity_thresholds.h"
#include "map/placement_inputs.h"
#include "module/errors.h"
#include "module/indexes.h"

namespace clustermap::module {
namespace {

using abi::ClaimKind;

bool is_move(std::string_view key, OptionalValue previous_value, OptionalValue value) {
  return key == map::kCapacityThresholdsKey ? previous_value != value : map::may_move_data(key, previous_value, value);
}

const fb::Daemon* decode_daemon(OptionalValue value) {
  return value ? map::decode_record<fb::Daemon>(*value) : nullptr;
}

bool is_active_daemon(const fb::Daemon* daemon) { return daemon != nullptr && is_active(*daemon); }

bool is_activation(std::string_view key, OptionalValue previous_value, OptionalValue value) {
  return key.starts_with(map::kDaemonPrefix) && is_active_daemon(decode_daemon(value)) &&
         !is_active_daemon(decode_daemon(previous_value));
}

class FieldHasher {
 public:
  explicit FieldHasher(uint64_t key_hash) : hash_(key_hash) {}

  void add_numbers(std::initializer_list<uint64_t> numbers) {
    constexpr uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;
    for (const uint64_t number : numbers) hash_ = std::rotl((hash_ ^ number) * kMultiplier, 32);
  }
  void add_texts(std::initializer_list<const flatbuffers::String*> texts) {
    for (const flatbuffers::String* text : texts) add_numbers({abi::hash_key(map::to_view(text))});
  }
  uint64_t get_hash() const { return hash_; }

 private:
  uint64_t hash_;
};

// A command changes only some fields of a record, so its permit is valid only with the others that were judged.
void add_judged_fields(FieldHasher& hasher, std::string_view key, std::string_view value) {
  if (key.starts_with(map::kDaemonPrefix)) {
    const fb::Daemon& daemon = *decode_daemon(value);
    hasher.add_numbers({daemon.weight(), daemon.is_in() ? 1U : 0U});
    hasher.add_texts({daemon.host(), daemon.rack(), daemon.site(), daemon.device_class()});
  } else if (key.starts_with(map::kOverridePrefix)) {
    const auto& entry = *map::decode_record<fb::Override>(value);
    hasher.add_numbers({entry.is_pinned() ? 1U : 2U});
    for (const DaemonId id : *entry.daemons()) hasher.add_numbers({id});
  } else if (key.starts_with(map::kPoolPrefix)) {
    const auto& pool = *map::decode_record<fb::Pool>(value);
    hasher.add_numbers({pool.pg_count(), pool.placement_pg_count(), pool.pinned_pg_count(), pool.size(),
                        static_cast<uint64_t>(pool.failure_domain()),
                        static_cast<uint64_t>(pool.pinned_failure_domain()), pool.copies_per_site(),
                        pool.placement_version()});
    hasher.add_texts({pool.device_class()});
    if (pool.sites() == nullptr) return;
    for (const flatbuffers::String* site : *pool.sites()) hasher.add_texts({site});
  } else {
    const auto& thresholds = *map::decode_record<fb::CapacityThresholds>(value);
    hasher.add_numbers({thresholds.move_limit_percent(), thresholds.full_percent()});
  }
}

bool names_number(const abi::Claims& permit, ClaimKind kind, uint64_t number) {
  return permit.list_numbers(kind) == std::vector{number};
}

Status check_permit(const abi::Claims& permit, const map::CapacityState& state) {
  if (permit.contains(ClaimKind::kMoveIndex)) {
    if (names_number(permit, ClaimKind::kMoveIndex, state.move_index)) return {};
    return make_error(kStaleEvidence, "", abi::kStalePlacementMessage);
  }
  if (names_number(permit, ClaimKind::kCapacityGeneration, state.generation) ||
      names_number(permit, ClaimKind::kStrictCapacityGeneration, state.strict_generation)) {
    const std::vector<uint64_t> deadlines = permit.list_numbers(ClaimKind::kDeadline);
    if (!deadlines.empty() && static_cast<int64_t>(deadlines.front()) >= state.move_time_ms) return {};
  }
  return make_error(kStaleEvidence, "", "another command has moved data after the check of capacity");
}

}  // namespace

void CapacityPermit::record_command(const Transaction& transaction, bool is_exempt) {
  is_exempt_.resize(transaction.get_changes().size(), is_exempt);
}

std::vector<CapacityPermit::NetChange> CapacityPermit::list_net_changes(const Transaction& transaction) const {
  const auto changes = transaction.get_changes();
  std::vector<std::pair<uint64_t, size_t>> indexes_by_hash;
  for (size_t index = 0; index < is_exempt_.size(); ++index) {
    const std::string& key = changes[index].key;
    if (map::is_placement_key(key) || key == map::kCapacityThresholdsKey)
      indexes_by_hash.emplace_back(abi::hash_key(key), index);
  }
  std::ranges::sort(indexes_by_hash);
  std::vector<NetChange> net_changes;
  for (const auto& [key_hash, index] : indexes_by_hash) {
    const Transaction::Change& change = changes[index];
    if (net_changes.empty() || changes[net_changes.back().first_index].key != change.key)
      net_changes.push_back({key_hash, index, index, false});
    net_changes.back().last_index = index;
    net_changes.back().is_judged |=
        !is_exempt_[index] && map::may_move_data(change.key, change.previous_value, change.value);
  }
  return net_changes;
}

void CapacityPermit::classify_change(const Transaction::Change& change) {
  if (!moves_only_inactive_daemons_ || !is_move(change.key, change.previous_value, change.value)) return;
  has_move_ = true;
  if (!change.key.starts_with(map::kDaemonPrefix) || is_active_daemon(decode_daemon(change.value))) {
    moves_only_inactive_daemons_ = false;
  } else if (is_active_daemon(decode_daemon(change.previous_value))) {
    deactivated_ids_.push_back(map::parse_key_number(change.key));
  }
}

void CapacityPermit::add_claims(Transaction& transaction) {
  const auto changes = transaction.get_changes();
  for (const Transaction::Change& change : changes) classify_change(change);
  if (!has_move_ || read_totals(transaction).reporting_count == 0) return;
  uint64_t fields_hash = 0;
  std::vector<std::pair<ClaimKind, uint64_t>> unjudged_records;
  for (const NetChange& change : list_net_changes(transaction)) {
    const std::string& key = changes[change.first_index].key;
    const OptionalValue previous_value = changes[change.first_index].previous_value;
    const OptionalValue value = changes[change.last_index].value;
    if (!is_move(key, previous_value, value)) {
      // The deletion of a pool moves nothing, but frees space for the rest of the request.
      if (value) unjudged_records.emplace_back(ClaimKind::kUnmovedRecord, change.key_hash);
      continue;
    }
    needs_permit_ |= change.is_judged;
    if (!change.is_judged) unjudged_records.emplace_back(ClaimKind::kForcedRecord, change.key_hash);
    FieldHasher hasher(change.key_hash);
    if (value) add_judged_fields(hasher, key, *value);
    if (is_activation(key, previous_value, value)) {
      // An inactive daemon changes its location within a generation, and the bound has only the latest one.
      const fb::Daemon* previous = decode_daemon(previous_value);
      hasher.add_numbers({previous == nullptr ? 0 : previous->version()});
      activated_ids_.push_back(map::parse_key_number(key));
    }
    fields_hash += hasher.get_hash();
  }
  if (!needs_permit_) return;
  transaction.preconditions.add_claim(ClaimKind::kFitsCapacity, fields_hash);
  if (transaction.get_header().operation == abi::Operation::kApply) return;
  for (const auto& [kind, key_hash] : unjudged_records) transaction.preconditions.add_claim(kind, key_hash);
}

void CapacityPermit::record_move(map::CapacityState& state, const Transaction& transaction,
                                 const abi::Claims& permit) const {
  state.move_index = transaction.get_header().command_index;
  state.move_time_ms = std::max(state.move_time_ms, transaction.get_header().timestamp_ms);
  const bool is_exclusive = permit.contains(ClaimKind::kMoveIndex);
  if (!permit.is_empty() && !is_exclusive) {
    for (const DaemonId id : activated_ids_) {
      if (std::ranges::count(state.get_marked_in_ids(), id) == 0)
        state.marked_in_ids.at(state.marked_in_count++ % state.marked_in_ids.size()) = id;
    }
    return;
  }
  if (const std::vector<uint64_t> ids = permit.list_numbers(ClaimKind::kGuardId); !ids.empty()) state.guard_id = ids[0];
  state.strict_generation = state.move_index;
  const auto is_marked_in = [&](DaemonId id) { return std::ranges::count(state.get_marked_in_ids(), id) > 0; };
  if (!is_exclusive && moves_only_inactive_daemons_ && std::ranges::all_of(deactivated_ids_, is_marked_in)) return;
  state.generation = state.move_index;
  state.marked_in_count = 0;
}

Status CapacityPermit::apply_permit(Transaction& transaction, bool is_controller) const {
  if (!has_move_) return {};
  map::CapacityState state = map::read_capacity_state(transaction);
  abi::Claims permit;
  if (transaction.get_header().operation == abi::Operation::kApply && (needs_permit_ || is_controller)) {
    permit = abi::Claims(transaction.evidence);
    if (!permit.is_empty()) RETURN_IF_ERROR(check_permit(permit, state));
  }
  record_move(state, transaction, permit);
  transaction.send_write(map::kCapacityStateKey, map::encode_capacity_state(state));
  return {};
}

}  // namespace clustermap::module
