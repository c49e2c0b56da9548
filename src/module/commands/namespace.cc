#include "map/access.h"
#include "map/namespaces.h"
#include "module/attachments.h"
#include "module/commands/feature.h"
#include "module/commands/table.h"
#include "module/tenants.h"
#include "module/token_scope.h"

namespace clustermap::module {
namespace {

// The records that the fields of a command name.
struct AttachmentRecords {
  PoolId pool_id;
  std::string client_key;
  const fb::Client* client;
  const fb::Namespace* record;     // Null if the namespace has no attachment.
  const fb::Attachment* previous;  // Null if the client is not attached.
};

Result<AttachmentRecords> find_attachment_records(const RecordReader& records, const Command& command) {
  const auto pool = get_pool(records, command.fields.get_text("pool"), "pool");
  RETURN_IF_ERROR(pool);
  const std::string_view client_name = command.fields.get_text("client");
  std::string client_key = map::make_client_key(client_name);
  const auto* client = map::find_decoded<fb::Client>(records, client_key);
  if (client == nullptr) return make_error(kNotFound, "client", "client ", client_name, " does not exist");
  const auto* record = map::find_decoded<fb::Namespace>(
      records, map::make_namespace_key((*pool)->id(), command.fields.get_text("namespace")));
  return AttachmentRecords{(*pool)->id(), std::move(client_key), client, record,
                           record == nullptr ? nullptr : map::find_attachment(*record, client_name)};
}

Status attach_client(Transaction& transaction, const Command& command) {
  const auto found = find_attachment_records(transaction, command);
  RETURN_IF_ERROR(found);
  const bool was_exclusive = found->previous != nullptr && found->previous->is_exclusive();
  const fb::NamespaceGrantT grant{.pool_id = found->pool_id,
                                  .name = std::string(command.fields.get_text("namespace")),
                                  .access = static_cast<uint8_t>(command.fields.get_number("access") + 1),
                                  .is_exclusive = command.fields.get_number("exclusive", was_exclusive ? 1 : 0) != 0};
  RETURN_IF_ERROR(found->record == nullptr
                      ? check_tenant_grants(transaction, command.caller, found->pool_id, grant.name, *found->client)
                      : check_namespace_scope(transaction, command.caller, *found->record, found->previous, grant));
  RETURN_IF_ERROR(check_version(command, found->record == nullptr ? 0 : found->record->version()));
  RETURN_IF_ERROR(require_feature(transaction, restrict_force(command), Feature::kNamespaces));
  fb::ClientT client = map::unpack_record(*found->client);
  RETURN_IF_ERROR(attach_namespace(transaction, client, grant, find_read_scope(command.caller)));
  return transaction.put_record(found->client_key, client);
}

Status detach_client(Transaction& transaction, const Command& command) {
  const auto found = find_attachment_records(transaction, command);
  RETURN_IF_ERROR(found);
  const std::string_view name = command.fields.get_text("namespace");
  if (found->previous == nullptr) {
    return make_error(kNotFound, "namespace", "client ", command.fields.get_text("client"),
                      " is not attached to namespace ", name, " of pool ", command.fields.get_text("pool"));
  }
  RETURN_IF_ERROR(check_version(command, found->record->version()));
  fb::ClientT client = map::unpack_record(*found->client);
  RETURN_IF_ERROR(detach_namespaces(transaction, client, [&](const fb::NamespaceGrantT& grant) {
    return grant.pool_id == found->pool_id && grant.name == name;
  }));
  return transaction.put_record(found->client_key, client);
}

void estimate_attachment_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  estimate.add_batch_records();
  estimate.add_references(4);
  const auto found = find_attachment_records(records, {fields});
  // An earlier command of the batch may create or rename what this one names.
  if (!found) return estimate.add_unknown_batch_records();
  estimate.add_references(flatbuffers::VectorLength(found->client->grants()) +
                          flatbuffers::VectorLength(found->client->namespaces()));
  // The check of a token's scope reads the record of each attached client.
  if (found->record != nullptr) estimate.add_references(8 * size_t{found->record->attachments()->size()});
}

constexpr Field kAttachFields[] = {
    {"pool", kName, "The pool name"},
    {"namespace", kName, "The part of the pool, such as a volume"},
    {"client", kName, "The client name"},
    {"access", map::kAccessChoice, "The client's access to the namespace"},
    {"exclusive", kBoolean,
     "While this attachment exists, the namespace has at most one writer (default: unchanged, or false)", kOptional},
};

constexpr CommandType kNamespaceTypes[] = {
    {.name = "namespace.attach",
     .role = Role::kOrchestrator,
     .summary = "Give a client access to a part of a pool, or change that access",
     .details = "A second writer of an exclusive namespace gets `failed_precondition`, as does one without an "
                "assignment. A new writer must wait for the "
                "barrier. Requires the feature `namespaces`",
     .fields = kAttachFields,
     .example = R"({"pool": "volumes", "namespace": "disk-1", "client": "vm-1", "access": "rw", "exclusive": true})",
     .apply_command = attach_client,
     .estimate_fuel = estimate_attachment_fuel},
    {.name = "namespace.detach",
     .role = Role::kOrchestrator,
     .summary = "End a client's attachment to a namespace",
     .details = "The record of the namespace is deleted with its last attachment. Its objects remain",
     .consequence = "ends the client's access to the namespace",
     .fields = std::span(kAttachFields).first(3),
     .example = R"({"pool": "volumes", "namespace": "disk-1", "client": "vm-1"})",
     .apply_command = detach_client,
     .estimate_fuel = estimate_attachment_fuel,
     .is_priority = true},
};

}  // namespace

const CommandFamily kNamespaceCommands{"Namespaces", kNamespaceTypes};

}  // namespace clustermap::module
