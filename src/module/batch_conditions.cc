#include "module/batch_conditions.h"

#include "base/section.h"
#include "map/keys.h"
#include "map/placement_score.h"
#include "module/bounded_records.h"

namespace clustermap::module {
namespace {

constexpr std::string_view kCheckpointCollection = "checkpoint";
// Every JSON parser represents such a number exactly.
constexpr int kChangesHashBits = 53;
constexpr uint64_t kChangesHashMultiplier = 0x9E37'79B9'7F4A'7C15;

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
  if (!batch.has_member(kChangesCondition.name) ||
      batch.get_number(kChangesCondition.name) == compute_changes_hash(transaction)) {
    return {};
  }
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
