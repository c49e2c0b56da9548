#include "module/commands/feature.h"

#include "module/commands/table.h"

namespace clustermap::module {
namespace {

Status require_named_feature(Transaction& transaction, const Command& command) {
  const auto feature = static_cast<Feature>(command.fields.get_number("feature"));
  RETURN_IF_ERROR(check_record_version<fb::RequiredFeature>(transaction, command, make_feature_key(feature)));
  return require_feature(transaction, command, feature);
}

constexpr ValueType kFeatureChoice = map::make_choice_type("Feature", kFeatureNames);
constexpr Field kFeatureFields[] = {{"feature", kFeatureChoice, "The feature"}};

constexpr CommandType kFeatureTypes[] = {
    {.name = "feature.require",
     .role = Role::kOperator,
     .summary = "Admit only subscribers and relays that have a feature, so that the map may use it",
     .details =
         "Fails while a daemon is up that booted without it. `force` disconnects the other subscribers that lack it",
     .fields = kFeatureFields,
     .example = R"({"feature": "acting_sets"})",
     .apply_command = require_named_feature},
};

}  // namespace

// Visits one daemon for each distinct set of features.
std::optional<DaemonId> find_daemon_without(const Transaction& transaction, Feature feature) {
  for (auto key = transaction.seek_key(kOldDaemonIndexPrefix); key;) {
    const std::string_view features_key = std::string_view(*key).substr(0, key->rfind('/'));
    const FeatureMask features = map::parse_key_number(features_key);
    if ((features & to_mask(feature)) == 0) return map::parse_key_number(*key);
    key = transaction.seek_key(kOldDaemonIndexPrefix, make_old_daemon_index_prefix(features + 1));
  }
  return std::nullopt;
}

bool is_feature_available(const Transaction& transaction, Feature feature) {
  if (is_feature_required(transaction, feature)) return true;
  if (read_totals(transaction).up_count > 0) return !find_daemon_without(transaction, feature);
  // An import pins its PGs before the first boot, and every daemon with placement version 2 has the earlier features.
  return feature < Feature::kPlacementV2 && is_feature_required(transaction, Feature::kPlacementV2) &&
         transaction.seek_key(map::kOverridePrefix);
}

Status require_feature(Transaction& transaction, const Command& command, Feature feature) {
  if (is_feature_required(transaction, feature)) return {};
  if (const auto id = find_daemon_without(transaction, feature)) {
    return make_error(kFailedPrecondition, "", "daemon ", *id, " is up, and booted without the feature ",
                      get_name(feature), "; upgrade its library and restart it");
  }
  if (!command.is_forced)
    transaction.preconditions.add_claim(abi::ClaimKind::kFeatureSupported, static_cast<uint64_t>(feature));
  fb::RequiredFeatureT record;
  record.feature = get_name(feature);
  return transaction.put_record(make_feature_key(feature), record);
}

const CommandFamily kFeatureCommands{"Features", kFeatureTypes};

}  // namespace clustermap::module
