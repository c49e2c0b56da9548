#include "module/execution.h"

#include <algorithm>

#include "module/batch_conditions.h"
#include "module/commands/capacity_permit.h"
#include "module/commands/change_guard.h"
#include "module/commands/deleted_overrides.h"
#include "module/commands/evidence_guard.h"
#include "module/commands/relay.h"
#include "module/commands/table.h"
#include "module/dependent_records.h"
#include "module/imports.h"
#include "module/inject.h"
#include "module/invariants.h"
#include "module/preview.h"
#include "module/tenants.h"
#include "module/token_scope.h"

namespace clustermap::module {
namespace {

Error make_command_list_error() { return make_value_error("a list of 1 to ", kMaxBatchSize, " commands"); }

Status validate_command_list(JsonValue& value) {
  return value.kind == JsonValue::Kind::kArray ? Status() : make_command_list_error();
}

// The fuel of a full batch's digests, in the unit of FuelEstimate::add_references().
constexpr size_t kImportReferenceCount = 200;
constexpr ValueType kCommandList{.kind = ValueType::Kind::kList, .validate_value = validate_command_list};
constexpr Field kBatchFields[] = {
    {"commands", kCommandList}, kChangesCondition, kCheckpointField, kCheckpointCondition, kImportField};

Status authorize_command(Role role, const CommandType& type) {
  if (role == type.role || (role <= Role::kAdmin && role > type.role)) return {};
  if (role == Role::kAdmin && type.role != Role::kController) return {};
  if (type.role == Role::kController) return make_error(kForbidden, "type", "only the controller sends ", type.name);
  return make_error(kForbidden, "type", type.name, " requires the role ",
                    map::kRoleNames[static_cast<size_t>(type.role)]);
}

// FNV-1a of the first field that names what the valid `command` concerns, or 0. A fence and an assignment of one client
// have the same subject.
uint32_t compute_subject_hash(const JsonValue& command) {
  constexpr uint32_t kOffsetBasis = 2'166'136'261;
  constexpr uint32_t kPrime = 16'777'619;
  for (const std::string_view name : {"client", "name", "id", "pool", "host", "address", "scope"}) {
    const JsonValue* field = command.find_member(name);
    if (field == nullptr) continue;
    uint32_t hash = (kOffsetBasis ^ static_cast<uint32_t>(field->number)) * kPrime;
    for (const char byte : field->text) hash = (hash ^ static_cast<uint8_t>(byte)) * kPrime;
    return std::max<uint32_t>(hash, 1);
  }
  return 0;
}

// The response of an applied command becomes part of its recorded result, which a retry returns too.
void write_response(const Transaction& transaction) {
  map::JsonWriter writer;
  writer.begin_object();
  write_deleted_overrides(writer, transaction);
  if (!transaction.snapshot_ids.empty()) {
    writer.write_key("snapshot_ids").begin_array();
    for (const uint64_t id : transaction.snapshot_ids) writer.write_value(id);
    writer.end_array();
  }
  writer.end_object();
  if (writer.get_text() != "{}") write_output(abi::Channel::kResponse, writer.get_text());
}

// One request. A single command is handled as a batch of one, so batch boundaries change only what the guards judge
// together.
class Execution {
 public:
  Execution(Transaction& transaction, JsonValue& document, Caller caller)
      : transaction_(transaction),
        document_(document),
        caller_(caller),
        is_batch_(document.get_text("type") == "batch") {}

  Status validate_commands() {
    if (!is_batch_) return validate_command(document_);
    // A batch can store checkpoints and imports without any command.
    if (caller_.role == Role::kBackup) return make_error(kForbidden, "type", "the role backup cannot send a batch");
    RETURN_IF_ERROR(validate_fields(document_, kBatchFields, std::span(kCommonFields).subspan(1)));
    auto& elements = std::ranges::find(document_.children, "commands", &JsonValue::key)->children;
    if (elements.empty() && !document_.has_member(kImportField.name))
      return make_error(kInvalidArgument, "commands", "commands ", make_command_list_error().message);
    for (size_t index = 0; index < elements.size(); ++index) {
      set_batch_index(index);
      RETURN_IF_ERROR(validate_command(elements[index]));
    }
    set_batch_index(std::nullopt);
    return inject_bug(transaction_, document_, InjectionPoint::kValidation);
  }

  uint64_t compute_fuel() const {
    FuelEstimate estimate(commands_.size());
    estimate.add_references(count_guarded_pools());
    if (document_.has_member(kImportField.name)) estimate.add_references(kImportReferenceCount);
    const bool guards_acting_sets = std::ranges::any_of(commands_, [this](const ValidCommand& command) {
      return command.type->may_stop_daemon && !is_exempt_from_guard(command);
    });
    if (guards_acting_sets && HostRecords::seek_key(map::kActingGroupPrefix)) estimate.add_unknown_records();
    for (const auto& [type, fields] : commands_) {
      if (type->estimate_fuel != nullptr) type->estimate_fuel(transaction_, *fields, estimate);
      estimate_tenant_fuel(caller_, type->name, *fields, estimate);
    }
    return estimate.get_fuel();
  }

  bool is_batch() const { return is_batch_; }

  bool is_priority() const {
    return !commands_.empty() &&
           std::ranges::all_of(commands_, [](const ValidCommand& command) { return command.type->is_priority; });
  }

  void declare_traits() const {
    abi::CommandTraits traits{.subject_hash = commands_.empty() ? 0 : compute_subject_hash(*commands_[0].fields)};
    for (const auto& [type, fields] : commands_) {
      if (type->get_traits != nullptr) traits |= type->get_traits(*fields);
    }
    write_output(abi::Channel::kTraits, {reinterpret_cast<const char*>(&traits), sizeof traits});
  }

  Status apply_commands(CapacityPermit& capacity) {
    if (is_batch_) RETURN_IF_ERROR(replace_checkpoint(transaction_, document_));
    ChangeGuard guard(transaction_, is_batch_);
    for (size_t index = 0; index < commands_.size(); ++index) {
      const bool is_exempt = is_exempt_from_guard(commands_[index]);
      if (is_exempt) RETURN_IF_ERROR(guard.check_changes());
      if (is_batch_) set_batch_index(index);
      Status status = apply_command(*commands_[index].type, *commands_[index].fields);
      guard.record_command(is_exempt);
      capacity.record_command(transaction_, is_exempt);
      if (status) continue;
      RETURN_IF_ERROR(finish_batch());
      if (is_batch_) set_batch_index(index);
      return status;
    }
    RETURN_IF_ERROR(finish_batch());
    RETURN_IF_ERROR(guard.check_changes());
    RETURN_IF_ERROR(check_relay_count(transaction_));
    capacity.add_claims(transaction_);
    if (is_batch_) transaction_.restore_unchanged_versions();
    return remove_deleted_acting_daemons(transaction_);
  }

 private:
  struct ValidCommand {
    const CommandType* type;
    const JsonValue* fields;
  };

  bool is_forced(const JsonValue& fields) const {
    return fields.get_number("force", document_.get_number("force")) != 0;
  }

  // The controller's handlers have their own guards.
  bool is_exempt_from_guard(const ValidCommand& command) const {
    return caller_.role == Role::kController || is_forced(*command.fields);
  }

  // The guard reads the pools at most once for each sequence of commands that it judges together.
  size_t count_guarded_pools() const {
    size_t scan_count = 0;
    bool is_counted = false;
    for (const ValidCommand& command : commands_) {
      if (is_exempt_from_guard(command)) {
        is_counted = false;
      } else if (command.type->may_empty_domain != nullptr && command.type->may_empty_domain(*command.fields) &&
                 !std::exchange(is_counted, true)) {
        ++scan_count;
      }
    }
    return scan_count == 0 ? 0 : scan_count * (read_totals(transaction_).pool_count + commands_.size());
  }

  Status validate_command(JsonValue& command) {
    if (command.kind != JsonValue::Kind::kObject) {
      return make_error(kInvalidArgument, is_batch_ ? "commands" : "", "a command must be a JSON object");
    }
    const auto type = get_command_type(command.get_text("type"));
    RETURN_IF_ERROR(type);
    RETURN_IF_ERROR(authorize_command(caller_.role, **type));
    RETURN_IF_ERROR(validate_command_fields(**type, command));
    commands_.push_back({*type, &command});
    return inject_bug(transaction_, command, InjectionPoint::kValidation);
  }

  Status apply_command(const CommandType& type, const JsonValue& fields) {
    const HostRecords::ReadScope scope(transaction_);
    const size_t first_change_index = transaction_.get_changes().size();
    const Command command{fields, is_forced(fields), caller_};
    RETURN_IF_ERROR(check_token_scope(transaction_, caller_, type.name, fields));
    const Status status = type.apply_command(transaction_, command);
    RETURN_IF_ERROR(
        inject_bug(transaction_, fields, status ? InjectionPoint::kHandlerSuccess : InjectionPoint::kHandlerFailure));
    RETURN_IF_ERROR(status);
    return check_changes(transaction_, first_change_index);
  }

  Status finish_batch() {
    if (!is_batch_) return {};
    set_batch_index(std::nullopt);
    return inject_bug(transaction_, document_, InjectionPoint::kBatchEnd);
  }

  Transaction& transaction_;
  JsonValue& document_;
  Caller caller_;
  bool is_batch_;
  std::vector<ValidCommand> commands_;
};

}  // namespace

Status run_command(const Request& request) {
  Transaction transaction(request.header);
  const auto caller = authenticate_request(transaction, request);
  RETURN_IF_ERROR(caller);
  auto document = parse_json(request.body);
  RETURN_IF_ERROR(document);
  Execution execution(transaction, *document, *caller);
  RETURN_IF_ERROR(execution.validate_commands());
  if (execution.is_priority()) host_declare_priority();
  if (request.header.operation == abi::Operation::kAdmit) execution.declare_traits();

  const bool is_preview = request.header.operation == abi::Operation::kPreview;
  if (request.header.operation != abi::Operation::kApply) host_enter_stage(static_cast<uint32_t>(abi::Stage::kDryRun));
  host_add_fuel(is_preview ? abi::kMaxFuel : execution.compute_fuel());
  transaction.evidence = request.evidence;
  RETURN_IF_ERROR(advance_import(transaction, *document, request.principal, *caller));
  CapacityPermit capacity;
  RETURN_IF_ERROR(execution.apply_commands(capacity));
  RETURN_IF_ERROR(check_changes_condition(transaction, *document));
  RETURN_IF_ERROR(check_preconditions(transaction));
  if (is_preview) return write_preview(transaction, execution.is_batch(), find_read_scope(*caller));
  RETURN_IF_ERROR(capacity.apply_permit(transaction, caller->role == Role::kController));
  record_placement_change(transaction);
  write_response(transaction);
  return {};
}

}  // namespace clustermap::module
