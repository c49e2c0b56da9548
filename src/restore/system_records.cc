#include "restore/system_records.h"

#include "map/keys.h"
#include "module/instance_fences.h"
#include "restore/record_scans.h"

namespace clustermap::restore {
namespace {

// The fences of one absent client.
struct Fences {
  uint64_t newest_version = 0;
  std::string newest_owner{};
  bool has_new_entry = false;  // The base lacks one of them.
};

std::map<std::string, Fences> list_fences_of_absent_clients(const RecordSet& records, const RecordSet& base) {
  std::map<std::string, Fences> fences_by_client;
  const auto add_entry = [&](std::string_view key, const fb::BlocklistEntry& entry) {
    const std::string client_name(map::to_view(entry.client()));
    if (client_name.empty() || records.find_record(map::make_client_key(client_name))) return;
    Fences& fences = fences_by_client[client_name];
    fences.has_new_entry |= base.find_record(key) != records.find_record(key);
    if (entry.version() < fences.newest_version) return;
    fences.newest_version = entry.version();
    fences.newest_owner = map::to_view(entry.owner());
  };
  visit_records<fb::BlocklistEntry>(records, map::kBlocklistPrefix, add_entry);
  return fences_by_client;
}

// Returns the last owner that the fences or the base show, or an empty string.
std::string_view find_fence_owner(const std::string& client_name, const Fences& fences, const RecordSet& base) {
  if (fences.has_new_entry && !fences.newest_owner.empty()) return fences.newest_owner;
  const auto* client = map::find_decoded<fb::Client>(base, map::make_client_key(client_name));
  const std::string_view owner =
      client != nullptr ? map::to_view(client->owner())
                        : base.find_record(map::join_parts({map::kFenceOwnerPrefix, client_name})).value_or("");
  return owner.empty() ? fences.newest_owner : owner;
}

}  // namespace

void restore_owners(Plan& plan, const std::set<std::string, std::less<>>& token_names) {
  if (!plan.selection.source->is_cache) return;
  const RecordSet& base = plan.selection.base_state->records;
  // An owner is protected only while it has a system record.
  const auto register_owner = [&](std::string_view name) {
    const std::string key = map::join_parts({map::kOwnerPrefix, name});
    fb::OwnerT owner;
    owner.version = plan.counters.command_index;
    if (token_names.contains(name) && !plan.records.find_record(key))
      plan.records.put_record(key, map::encode_record(owner));
  };
  visit_records<fb::Client>(plan.records, map::kClientPrefix, [&](std::string_view key, const fb::Client& client) {
    if (base.find_record(key) != plan.records.find_record(key)) register_owner(map::to_view(client.owner()));
  });
  for (const auto& [client_name, fences] : list_fences_of_absent_clients(plan.records, base)) {
    if (!fences.has_new_entry && !base.find_record(map::make_client_key(client_name))) continue;
    // The client may have had other pools by then.
    plan.records.delete_record(map::join_parts({module::kFencePoolsPrefix, client_name}));
    const std::string_view owner = find_fence_owner(client_name, fences, base);
    if (owner.empty()) continue;
    plan.records.put_record(map::join_parts({map::kFenceOwnerPrefix, client_name}), owner);
    register_owner(owner);
  }
}

void delete_discarded_imports(Plan& plan) {
  visit_records<fb::Import>(plan.records, map::kImportPrefix, [&](std::string_view key, const fb::Import& record) {
    if (record.version() <= plan.selection.common_history.last_command_index) return;
    delete_records(plan.records, map::join_parts({map::kImportDigestsPrefix, map::to_view(record.id()), "/"}));
    plan.records.delete_record(key);
  });
}

}  // namespace clustermap::restore
