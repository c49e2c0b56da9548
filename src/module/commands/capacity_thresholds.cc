#include "map/capacity_thresholds.h"

#include "map/capacity_state.h"
#include "module/commands/table.h"

namespace clustermap::module {
namespace {

Status check_below_full(std::string_view field, uint32_t percent, uint32_t full_percent) {
  if (percent <= full_percent) return {};
  return make_error(kFailedPrecondition, field, field, " ", percent, " would exceed full_percent ", full_percent);
}

Status set_thresholds(Transaction& transaction, const Command& command) {
  RETURN_IF_ERROR(check_record_version<fb::CapacityThresholds>(transaction, command, map::kCapacityThresholdsKey));
  fb::CapacityThresholdsT thresholds = map::read_capacity_thresholds(transaction);
  thresholds.nearly_full_percent = command.fields.get_number("nearly_full_percent", thresholds.nearly_full_percent);
  thresholds.move_limit_percent = command.fields.get_number("move_limit_percent", thresholds.move_limit_percent);
  thresholds.full_percent = command.fields.get_number("full_percent", thresholds.full_percent);
  RETURN_IF_ERROR(check_below_full("nearly_full_percent", thresholds.nearly_full_percent, thresholds.full_percent));
  RETURN_IF_ERROR(check_below_full("move_limit_percent", thresholds.move_limit_percent, thresholds.full_percent));
  return transaction.put_record(map::kCapacityThresholdsKey, thresholds);
}

Status reset_thresholds(Transaction& transaction, const Command& command) {
  RETURN_IF_ERROR(check_record_version<fb::CapacityThresholds>(transaction, command, map::kCapacityThresholdsKey));
  return transaction.delete_record(map::kCapacityThresholdsKey);
}

Status store_usage(Transaction& transaction, const Command& command) {
  const std::string_view value = command.fields.get_text("value");
  transaction.send_write(concatenate_text(map::kStoredUsagePrefix, command.fields.get_text("name")),
                         value.empty() ? OptionalValue() : value);
  return {};
}

Status validate_usage_value(JsonValue& value) {
  if (value.kind == JsonValue::Kind::kString && value.text.size() <= abi::kMaxValueBytes) return {};
  return make_value_error("a string of at most ", abi::kMaxValueBytes, " bytes");
}

constexpr ValueType kUsageValue = make_string_type("Text", validate_usage_value);
constexpr Field kUsageFields[] = {{"name", kName, "The group of daemons or PGs"},
                                  {"value", kUsageValue, "Its sizes; empty to delete them"}};
constexpr const ValueType& kPercent = kInteger<map::kMinThresholdPercent, 100>;
constexpr Field kThresholdFields[] = {
    {"nearly_full_percent", kPercent, "Health warns from this usage on (default: 85)", kOptional},
    {"move_limit_percent", kPercent, "No change of placement may fill a daemon beyond this (default: 90)", kOptional},
    {"full_percent", kPercent, "A daemon is flagged `full` from this usage on (default: 95)", kOptional}};

constexpr CommandType kThresholdTypes[] = {
    {.name = "capacity_threshold.set",
     .role = Role::kOperator,
     .summary = "Change the thresholds for the usage of a daemon's capacity",
     .details = "An omitted one keeps its value. `full_percent` must be the highest",
     .fields = kThresholdFields,
     .needs_optional_field = true,
     .example = R"({"move_limit_percent": 92})",
     .apply_command = set_thresholds},
    {.name = "capacity_threshold.reset",
     .role = Role::kOperator,
     .summary = "Return the thresholds for the usage of a daemon's capacity to their defaults",
     .example = "{}",
     .apply_command = reset_thresholds},
    {.name = "usage.store",
     .role = Role::kController,
     .summary = "Record sizes from the status reports, for the capacity guard of later leaders",
     .details = "It makes no epoch",
     .fields = kUsageFields,
     .apply_command = store_usage},
};

}  // namespace

const CommandFamily kCapacityCommands{"Capacity", kThresholdTypes};

}  // namespace clustermap::module
