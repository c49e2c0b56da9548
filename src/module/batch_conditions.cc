#include "module/batch_conditions.h"

#include "base/section.h"
#include "map/keys.h"
#include "map/placement_score.h"
#include "module/bounded_records.h"
#include "module/indexes.h"

namespace clustermap::module {
namespace {

constexpr std::string_view kCheckpointCollection = "checkpoint";
// Every JSON parser represents such a number exactly.
constexpr int kChangesHashBits = 53;
constexpr uint64_t kChangesHashMultiplier = 0x9E37'79B9'7F4A'7C15;

// A daemon writes without a grant and reports only later, so nothing shows that a pool is still empty.
Status check_no_pool_deleted(const Transaction& transaction) {
  const auto is_pool_deletion = [](const Transaction::Change& change) {
    return !change.value && change.key.starts_with(map::kPoolPrefix);
  };
  if (std::ranges::none_of(transaction.get_changes(), is_pool_deletion)) return {};
  const fb::TotalsT totals = read_totals(transaction);
  const bool has_booted_daemon = totals.up_count + totals.reporting_count + totals.booted_weight > 0 ||
                                 transaction.seek_key(map::kTombstonePrefix).has_value();
  if (!has_booted_daemon) return {};
  return make_error(kFailedPrecondition, kChangesCondition.name,
                    "undo deletes no pool once a daemon has booted; use `clustermapctl pool delete`");
}

}  // namespace

uint64_t compute_changes_hash(const Transaction& transaction) {
  uint64_t hash = 0;
  const auto add_number = [&hash](uint64_t number) { hash = (hash + number) * kChangesHashMultiplier; };
  for (const Transaction::Change& change : transaction.get_changes()) {
    if (!contains_key(kPublishedSections, change.key)) continue;
    add_number(map::hash_name(change.key));
    if (!change.value || !change.key.starts_with(map::kClientPrefix)) continue;
    const auto* client = map::decode_record<fb::Client>(*change.value);
    if (client == nullptr || client->grants() == nullptr) continue;
    for (const fb::Grant* grant : *client->grants()) add_number(grant->pool_id());
  }
  return hash >> (64 - kChangesHashBits);
}

Status check_changes_condition(const Transaction& transaction, const JsonValue& batch) {
  if (!batch.has_member(kChangesCondition.name)) return {};
  if (batch.get_number(kChangesCondition.name) == compute_changes_hash(transaction))
    return check_no_pool_deleted(transaction);
  return make_error(kVersionMismatch, kChangesCondition.name,
                    "the batch would change other records, or grant other pools, than in its dry run");
}

Status replace_checkpoint(Transaction& transaction, const JsonValue& batch) {
  const std::string_view checkpoint = batch.get_text(kCheckpointField.name);
  if (checkpoint.empty()) {
    if (!batch.has_member(kCheckpointCondition.name)) return {};
    return make_error(kInvalidArgument, kCheckpointField.name, "if_checkpoint requires checkpoint");
  }
  const std::string_view name = checkpoint.substr(0, checkpoint.find(':'));
  const std::string stored(transaction.find_record(make_bounded_key(kCheckpointCollection, name)).value_or(""));
  // clustermapctl reads the text between the quotes.
  if (stored != batch.get_text(kCheckpointCondition.name))
    return make_error(kVersionMismatch, kCheckpointCondition.name, "the stored checkpoint is '", stored, "'");
  put_bounded_record(transaction, kCheckpointCollection, name, checkpoint);
  return {};
}

}  // namespace clustermap::module
