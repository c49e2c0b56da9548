#include "map/namespaces.h"

#include <algorithm>

#include "map/access.h"
#include "map/keys.h"

namespace clustermap::map {
namespace {

// Returns the element of `tables` for which `get_key` returns `key`. The keys ascend.
template <typename Table>
const Table* find_sorted_table(const flatbuffers::Vector<flatbuffers::Offset<Table>>* tables, const auto& key,
                               const auto& get_key) {
  size_t begin = 0;
  for (size_t end = flatbuffers::VectorLength(tables); begin < end;) {
    const size_t middle = begin + (end - begin) / 2;
    const auto order = get_key(*tables->Get(middle)) <=> key;
    if (order == 0) return tables->Get(middle);
    order < 0 ? begin = middle + 1 : end = middle;
  }
  return nullptr;
}

}  // namespace

const fb::NamespaceGrant* find_namespace_grant(const fb::Client& client, PoolId pool_id, std::string_view name) {
  return find_sorted_table(client.namespaces(), std::pair<uint32_t, std::string_view>(pool_id, name),
                           [](const auto& grant) { return std::pair(grant.pool_id(), to_view(grant.name())); });
}

const fb::Attachment* find_attachment(const fb::Namespace& record, std::string_view client_name) {
  return find_sorted_table(record.attachments(), client_name,
                           [](const auto& attachment) { return to_view(attachment.client()); });
}

bool is_exclusive(const fb::Namespace& record) {
  return std::any_of(record.attachments()->begin(), record.attachments()->end(),
                     [](const fb::Attachment* attachment) { return attachment->is_exclusive(); });
}

std::string_view get_writer_instance(const fb::Client& client) {
  if (client.writer_index() >= flatbuffers::VectorLength(client.instance_ids())) return {};
  return to_view(client.instance_ids()->Get(client.writer_index()));
}

bool has_namespace_access(const RecordReader& records, const fb::Client& client, std::string_view instance_id,
                          PoolId pool_id, std::string_view name, uint32_t access) {
  const fb::NamespaceGrant* grant = find_namespace_grant(client, pool_id, name);
  const uint32_t attached_access = grant == nullptr ? 0 : grant->access();
  if ((access & ~(attached_access | get_pool_access(client, pool_id))) != 0) return false;
  if ((access & kWriteAccess) == 0 || name.empty()) return true;
  const bool is_writer_instance = !client.is_assigned() || get_writer_instance(client) == instance_id;
  if ((attached_access & kWriteAccess) != 0 && is_writer_instance) return true;
  const std::optional<std::string_view> value = records.find_record(make_namespace_key(pool_id, name));
  if (!value) return true;
  const auto* record = decode_record<fb::Namespace>(*value);
  return record != nullptr && !is_exclusive(*record);
}

}  // namespace clustermap::map
