#include "module/attachments.h"

#include <algorithm>

#include "map/access.h"
#include "map/keys.h"
#include "map/namespaces.h"
#include "module/errors.h"
#include "module/map_limits.h"

namespace clustermap::module {
namespace {

constexpr size_t kReferencesPerNamespace = 40;

fb::NamespaceT load_namespace(const Transaction& transaction, std::string_view key) {
  const HostRecords::ReadScope scope(transaction);
  const auto* record = map::find_decoded<fb::Namespace>(transaction, key);
  return record == nullptr ? fb::NamespaceT() : map::unpack_record(*record);
}

// Replaces the element of `tables` that has the key of `table`, or inserts `table` in the order of the keys.
template <typename Table>
void put_sorted_table(std::vector<std::unique_ptr<Table>>& tables, const Table& table, const auto& get_key) {
  const auto position =
      std::ranges::lower_bound(tables, get_key(table), {}, [&](const auto& element) { return get_key(*element); });
  if (position != tables.end() && get_key(**position) == get_key(table)) {
    **position = table;
  } else {
    tables.insert(position, std::make_unique<Table>(table));
  }
}

Status check_writer_count(const RecordReader& records, const fb::NamespaceT& record, std::string_view changed_client,
                          const std::optional<map::ReadScope>& read_scope) {
  if (std::ranges::none_of(record.attachments, &fb::AttachmentT::is_exclusive)) return {};
  size_t writer_count = 0;
  std::string_view other_writer;
  for (const auto& attachment : record.attachments) {
    if ((attachment->access & map::kWriteAccess) == 0) continue;
    ++writer_count;
    if (attachment->client != changed_client) other_writer = attachment->client;
  }
  if (writer_count <= 1) return {};
  if (read_scope && !read_scope->contains_client(records, other_writer)) other_writer = map::kHiddenClientName;
  return make_error(kFailedPrecondition, "namespace", "namespace ", record.name, " would be exclusive with ",
                    writer_count, " writers; detach client ", other_writer, " first, or earlier in the same batch");
}

// `client` is not written yet.
Status check_writer_is_assigned(const RecordReader& records, const fb::NamespaceT& record, const fb::ClientT& client,
                                const std::optional<map::ReadScope>& read_scope) {
  const auto writer = std::ranges::find_if(
      record.attachments, [](const auto& attachment) { return (attachment->access & map::kWriteAccess) != 0; });
  if (writer == record.attachments.end() || std::ranges::none_of(record.attachments, &fb::AttachmentT::is_exclusive))
    return {};
  std::string_view name = (*writer)->client;
  const auto* other =
      name == client.name ? nullptr : map::find_decoded<fb::Client>(records, map::make_client_key(name));
  if (name == client.name ? client.is_assigned : other != nullptr && other->is_assigned()) return {};
  if (name != client.name && read_scope && !read_scope->contains_client(records, name)) name = map::kHiddenClientName;
  return make_error(kFailedPrecondition, "client", "namespace ", record.name,
                    " would be exclusive, but every process of its writer could write; send client.assign for client ",
                    name, " first, or earlier in the same batch");
}

}  // namespace

Status attach_namespace(Transaction& transaction, fb::ClientT& client, const fb::NamespaceGrantT& grant,
                        const std::optional<map::ReadScope>& read_scope) {
  const std::string key = map::make_namespace_key(grant.pool_id, grant.name);
  fb::NamespaceT record = load_namespace(transaction, key);
  record.pool_id = grant.pool_id;
  record.name = grant.name;
  put_sorted_table(record.attachments,
                   fb::AttachmentT{.client = client.name, .access = grant.access, .is_exclusive = grant.is_exclusive},
                   [](const fb::AttachmentT& attachment) { return std::string_view(attachment.client); });
  RETURN_IF_ERROR(check_writer_count(transaction, record, client.name, read_scope));
  RETURN_IF_ERROR(check_writer_is_assigned(transaction, record, client, read_scope));
  if (record.attachments.size() > kMaxAttachmentCount) {
    return make_error(kLimitExceeded, "namespace", "namespace ", grant.name, " has the maximum of ",
                      kMaxAttachmentCount, " attachments; grant further readers the pool");
  }
  put_sorted_table(client.namespaces, grant, [](const fb::NamespaceGrantT& element) {
    return std::pair(element.pool_id, std::string_view(element.name));
  });
  if (client.namespaces.size() > kMaxAttachmentCount) {
    return make_error(kLimitExceeded, "client", "client ", client.name, " has the maximum of ", kMaxAttachmentCount,
                      " attachments");
  }
  return transaction.put_record(key, record);
}

Status detach_namespaces(Transaction& transaction, fb::ClientT& client,
                         const std::function<bool(const fb::NamespaceGrantT&)>& is_selected) {
  for (auto& grant : std::exchange(client.namespaces, {})) {
    if (!is_selected(*grant)) {
      client.namespaces.push_back(std::move(grant));
      continue;
    }
    const std::string key = map::make_namespace_key(grant->pool_id, grant->name);
    fb::NamespaceT record = load_namespace(transaction, key);
    std::erase_if(record.attachments, [&](const auto& attachment) { return attachment->client == client.name; });
    RETURN_IF_ERROR(record.attachments.empty() ? transaction.delete_record(key) : transaction.put_record(key, record));
  }
  return {};
}

Status check_no_exclusive_write(const Transaction& transaction, const fb::ClientT& client) {
  for (const auto& grant : client.namespaces) {
    if ((grant->access & map::kWriteAccess) == 0) continue;
    const HostRecords::ReadScope scope(transaction);
    const auto* record =
        map::find_decoded<fb::Namespace>(transaction, map::make_namespace_key(grant->pool_id, grant->name));
    if (record != nullptr && !map::is_exclusive(*record)) continue;
    return make_error(kFailedPrecondition, "name", "client ", client.name, " writes to the exclusive namespace ",
                      grant->name, ", to which all its processes could then write; detach it first");
  }
  return {};
}

void estimate_namespace_fuel(size_t namespace_count, FuelEstimate& estimate) {
  estimate.add_references(namespace_count * kReferencesPerNamespace);
}

}  // namespace clustermap::module
