#include "gateway/queries/fence_coverage.h"

#include "map/access.h"
#include "map/keys.h"
#include "map/racks.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

using map::to_view;

class CoverageScan {
 public:
  CoverageScan(const RecordReader& records, const std::set<std::string>& scopes)
      : records_(records), host_sites_(map::collect_host_sites(records)) {
    for (const std::string& scope : scopes) {
      const auto value = records.find_record(map::make_location_fence_key(scope));
      if (!value) continue;
      // A malformed fence denies every instance of its scope.
      const auto* record = map::decode_record<fb::LocationFence>(*value);
      Fences& fences = scope.starts_with("site:") ? site_fences_ : host_fences_;
      fences[scope.substr(scope.find(':') + 1)].version = record ? record->max_assignment_version() : UINT64_MAX;
    }
    for (const auto& [host, site] : host_sites_) {
      for (Fence* fence : {find_fence(host_fences_, host), find_fence(site_fences_, site)}) {
        if (fence != nullptr) fence->coverage.is_scope_known = true;
      }
    }
  }

  // `client` is null if its record does not decode here, which says nothing about the daemons.
  void check_client(std::string_view name, const fb::Client* client) {
    bool is_located = client != nullptr && client->is_assigned();
    uint64_t siteless_start_version = UINT64_MAX;
    for (size_t index = 0; client != nullptr && index < flatbuffers::VectorLength(client->instance_ids()); ++index) {
      const std::string_view instance_id = to_view(client->instance_ids()->Get(index));
      const fb::InstanceLocation* location = map::find_instance_location(*client, instance_id);
      if (location != nullptr) check_location(*client, *location);
      // The site in the location proves nothing, because the host may have joined another before it lost its rack.
      if ((location != nullptr && !find_site(to_view(location->host())).empty()) || !is_admitted(*client, instance_id))
        continue;
      is_located &= location != nullptr;
      if (location != nullptr) siteless_start_version = std::min(siteless_start_version, get_start_version(*location));
    }
    if (client != nullptr && !map::has_write_access(*client)) return;
    if (!is_located) add_unlocated_client(host_totals_, name);
    for (auto& [site, fence] : site_fences_) {
      if (!is_located || (siteless_start_version != UINT64_MAX && siteless_start_version <= fence.version))
        add_unlocated_client(fence.coverage, name);
    }
  }

  void check_misplaced_instance(const FenceCoverage::Instance& instance) {
    const auto* client = map::find_decoded<fb::Client>(records_, map::make_client_key(instance.client));
    if (client == nullptr || !map::is_located_elsewhere(*client, instance.instance_id, instance.host) ||
        !is_admitted(*client, instance.instance_id))
      return;
    for (Fence* fence : {find_fence(host_fences_, instance.host), find_fence(site_fences_, find_site(instance.host))}) {
      if (fence != nullptr) add_unfenced_instance(fence->coverage, instance);
    }
  }

  FenceCoverages take_coverages() {
    FenceCoverages coverages;
    for (auto& [host, fence] : host_fences_) {
      fence.coverage.unlocated_count = host_totals_.unlocated_count;
      fence.coverage.unlocated_clients = host_totals_.unlocated_clients;
      coverages["host:" + host] = std::move(fence.coverage);
    }
    for (auto& [site, fence] : site_fences_) coverages["site:" + site] = std::move(fence.coverage);
    return coverages;
  }

 private:
  struct Fence {
    uint64_t version = 0;
    FenceCoverage coverage;
  };
  using Fences = std::map<std::string, Fence, std::less<>>;

  static Fence* find_fence(Fences& fences, std::string_view name) {
    const auto entry = fences.find(name);
    return entry == fences.end() ? nullptr : &entry->second;
  }

  static uint64_t get_start_version(const fb::InstanceLocation& location) {
    return location.min_start_version() != 0 ? location.min_start_version() : location.version();
  }

  static void add_unlocated_client(FenceCoverage& coverage, std::string_view name) {
    if (++coverage.unlocated_count <= FenceCoverage::kMaxListedCount) coverage.unlocated_clients.emplace_back(name);
  }

  static void add_unfenced_instance(FenceCoverage& coverage, const FenceCoverage::Instance& instance) {
    if (++coverage.unfenced_count <= FenceCoverage::kMaxListedCount) coverage.unfenced_instances.push_back(instance);
  }

  std::string_view find_site(std::string_view host) const {
    const auto entry = host_sites_.find(host);
    return entry == host_sites_.end() ? std::string_view() : entry->second;
  }

  bool is_admitted(const fb::Client& client, std::string_view instance_id) const {
    return map::admits_instance(client, instance_id) &&
           map::find_location_fence(records_, client, instance_id).empty() &&
           !is_blocklisted_permanently(to_view(client.name()), instance_id);
  }

  // The fence of a host or a site outlasts an entry with a TTL.
  bool is_blocklisted_permanently(std::string_view client_name, std::string_view instance_id) const {
    const auto value = records_.find_record(map::make_instance_blocklist_key(client_name, instance_id));
    const auto* entry = value ? map::decode_record<fb::BlocklistEntry>(*value) : nullptr;
    return value && (entry == nullptr || entry->expires_at_ms() == 0);
  }

  void check_location(const fb::Client& client, const fb::InstanceLocation& location) {
    const std::string_view instance_id = to_view(location.instance_id());
    const std::string_view host = to_view(location.host());
    const auto check_fence = [&](Fence* fence, bool is_named_by_location) {
      if (fence == nullptr) return;
      fence->coverage.is_scope_known = true;
      if (is_named_by_location && location.version() <= fence->version) {
        ++fence->coverage.fenced_count;
      } else if (get_start_version(location) <= fence->version && is_admitted(client, instance_id)) {
        add_unfenced_instance(fence->coverage, {client.name()->str(), std::string(instance_id), std::string(host)});
      }
    };
    check_fence(find_fence(host_fences_, host), true);
    check_fence(find_fence(site_fences_, to_view(location.site())), true);
    if (const std::string_view site = find_site(host); site != to_view(location.site()))
      check_fence(find_fence(site_fences_, site), false);
  }

  const RecordReader& records_;
  const map::HostSites host_sites_;
  Fences host_fences_;
  Fences site_fences_;
  FenceCoverage host_totals_;  // The unlocated clients, which are the same for every host.
};

}  // namespace

FenceCoverages compute_fence_coverages(const RecordReader& records, const std::set<std::string>& scopes,
                                       const std::set<FenceCoverage::Instance>& misplaced_instances) {
  CoverageScan scan(records, scopes);
  records.scan_records(map::kClientPrefix, {}, [&scan](std::string_view key, std::string_view value) {
    scan.check_client(key.substr(map::kClientPrefix.size()), map::decode_record<fb::Client>(value));
    return true;
  });
  for (const FenceCoverage::Instance& instance : misplaced_instances) scan.check_misplaced_instance(instance);
  return scan.take_coverages();
}

}  // namespace clustermap::gateway
