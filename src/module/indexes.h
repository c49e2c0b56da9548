#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/features.h"
#include "base/result.h"
#include "map/address.h"
#include "map/record_codec.h"

// Index entries and counters, which let a handler find dependent records without a scan. They are a function of the
// published records and are stored in the system section. The value of an index entry is the key of its record.
// Tokens, members and flags have neither, so bootstrap, repair and restore can write them without the module.
namespace clustermap::module {

inline constexpr std::string_view kTotalsKey = "s/totals";
inline constexpr std::string_view kIndexPrefix = "s/i/";
// The indexes that record format 1 lacks.
// A further index belongs under abi::kFormatIndexPrefix, where a finalization builds it without delaying commands.
inline constexpr std::string_view kAddedIndexPrefix = "s/x/";
#ifdef CLUSTERMAP_NEXT
// The clients by name. Record format 7 adds this index.
inline constexpr std::string_view kNextIndexPrefix = "s/x/format/7/";
#endif
// Active daemons, as CLASS/SITE/RACK/HOST/ID.
inline constexpr std::string_view kActiveIndexPrefix = "s/i/active/";

inline bool is_index_key(std::string_view key) {
  return key.starts_with(kIndexPrefix) || key.starts_with(kAddedIndexPrefix);
}

// True if the daemon is in with nonzero weight.
bool is_active(const fb::Daemon& daemon);
// Compares host, rack, site and device class.
bool has_same_location(const fb::Daemon& left, const fb::Daemon& right, bool compares_site = true);
// Compares the device class and the rule, apart from the size.
bool has_same_constraints(const fb::Pool& left, const fb::Pool& right);
// Returns each address once.
std::vector<map::IpAddress> get_ip_addresses(const fb::Daemon& daemon);
// Returns the pools for which `client` has a grant or a namespace and `other`, which may be null, has neither.
std::vector<PoolId> subtract_grants(const fb::Client& client, const fb::Client* other);

std::string make_pool_index_key(std::string_view name);
// The daemons of a host, of a rack, and of a rack that are up.
std::string make_host_index_prefix(std::string_view host);
std::string make_rack_index_prefix(std::string_view rack);
std::string make_rack_up_index_prefix(std::string_view rack);
// The daemons of a site.
inline constexpr std::string_view kSiteIndexPrefix = "s/x/site-daemon/";
std::string make_site_index_prefix(std::string_view site);
// The daemons of `scope`, which is "site:NAME", "rack:NAME" or "host:NAME".
std::string make_scope_index_prefix(std::string_view scope);
// The daemons with an address. Key order is address order, with IPv4 first.
inline constexpr std::string_view kAddressIndexPrefix = "s/i/address/";
// Likewise the DaemonSource records.
inline constexpr std::string_view kSourceIndexPrefix = "s/x/source/";
std::string make_address_index_prefix(const map::IpAddress& address,
                                      std::string_view index_prefix = kAddressIndexPrefix);
// The up daemons that lack a feature, by the features that they have.
inline constexpr std::string_view kOldDaemonIndexPrefix = "s/x/old/";
std::string make_old_daemon_index_prefix(FeatureMask features);
// The overrides that name a daemon.
std::string make_override_index_prefix(DaemonId daemon_id);
// Calls `handler`, until it fails, with each pool that has such overrides, and with their index prefix.
Status visit_override_pools(DaemonId daemon_id, const std::function<Status(PoolId, std::string_view prefix)>& handler);
// The clients with a grant for a pool or for one of its namespaces. The client's name follows the prefix.
std::string make_grant_index_prefix(PoolId pool_id);

// The effect of one write on the index entries and the counters.
struct DerivedChange {
  bool changes_totals() const;
  void update_totals(fb::TotalsT& map_totals) const;

  // A key may be in both lists, so removals go first.
  std::vector<std::string> removed_keys;
  std::vector<std::string> added_keys;
  fb::TotalsT totals;  // Differences modulo the range of each field, except for last_pool_id.
};

using OptionalValue = std::optional<std::string_view>;
// Treats a malformed value as absent.
DerivedChange derive_change(std::string_view key, OptionalValue previous_value, OptionalValue value);

fb::TotalsT read_totals(const RecordReader& records);
const fb::Pool* find_pool(const RecordReader& records, std::string_view name);
// As find_pool, with `not_found` for `field`.
Result<const fb::Pool*> get_pool(const RecordReader& records, std::string_view name, std::string_view field);
// Returns a daemon of `host`, or nullptr if the host has none.
const fb::Daemon* find_host_daemon(const RecordReader& records, std::string_view host);

using RecordHandler = std::function<Status(std::string_view key, std::string_view value)>;
// Calls `handler` for each record under `prefix` until it fails. An index prefix selects the indexed records.
Status visit_records(const RecordReader& records, std::string_view prefix, const RecordHandler& handler);

// As visit_records, for a `handler` that takes the key and a Table. Skips malformed records.
template <typename Table>
Status visit_decoded(const RecordReader& records, std::string_view prefix, const auto& handler) {
  return visit_records(records, prefix, [&handler](std::string_view key, std::string_view value) -> Status {
    const auto* record = map::decode_record<Table>(value);
    return record == nullptr ? Status() : handler(key, *record);
  });
}

}  // namespace clustermap::module
