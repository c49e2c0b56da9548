#pragma once

#include <string_view>

#include "base/record_reader.h"
#include "map/record_codec.h"

// Each attachment is stored twice, and the module changes both copies in one command. That in the fb::Namespace lets a
// command find the other writers. That in the fb::Client authorizes a request without a second lookup, and reaches a
// filtered host with the client's record.
namespace clustermap::map {

// Both return nullptr if there is none.
const fb::NamespaceGrant* find_namespace_grant(const fb::Client& client, PoolId pool_id, std::string_view name);
const fb::Attachment* find_attachment(const fb::Namespace& record, std::string_view client_name);

// Compares two attachments or their copies, apart from the names. False if `right` is null.
bool has_same_terms(const auto& left, const auto* right) {
  return right != nullptr && left.access() == right->access() && left.is_exclusive() == right->is_exclusive();
}

// True if one of its attachments is exclusive.
bool is_exclusive(const fb::Namespace& record);

// Returns the one assigned instance that may write to exclusive namespaces, or an empty string if there is none.
std::string_view get_writer_instance(const fb::Client& client);

// Whether the admitted instance `instance_id` has all bits of `access` for the namespace `name`. An empty name stands
// for the objects outside all namespaces. A malformed namespace counts as exclusive.
bool has_namespace_access(const RecordReader& records, const fb::Client& client, std::string_view instance_id,
                          PoolId pool_id, std::string_view name, uint32_t access);

}  // namespace clustermap::map
