#include "gateway/barrier/grant_history.h"

#include "map/access.h"
#include "map/keys.h"
#include "map/racks.h"
#include "map/record_codec.h"
#include "protocol/past_epoch.h"

namespace clustermap::gateway {
namespace {

constexpr uint64_t kMaxPageEpochCount = 250;
constexpr uint64_t kMaxReadEpochCount = 100'000;

// No pool has the id 0.
std::pair<std::string, PoolId> make_departure_key(std::string_view client_key, std::string_view scope) {
  return {map::join_parts({"left/", client_key, "/", scope}), 0};
}

// `table` has a subject and a pool as its key.
void visit_prefix(const auto& table, std::string_view prefix, const auto& visitor) {
  for (auto entry = table.lower_bound({std::string(prefix), 0});
       entry != table.end() && entry->first.first.starts_with(prefix); ++entry)
    visitor(entry->first.first, entry->first.second, entry->second);
}

// Tells whether an instance of a scope may have run in one of `scopes`.
class ScopeMatcher {
 public:
  ScopeMatcher(const RecordReader& records, std::span<const std::string> scopes)
      : scopes_(scopes.begin(), scopes.end()) {
    if (std::ranges::any_of(scopes, [](const std::string& scope) { return scope.starts_with("site:"); }))
      host_sites_ = map::collect_host_sites(records);
  }

  bool matches_scope(std::string_view scope) const {
    if (scope == LocationGrants::kAnyHost || scopes_.contains(scope)) return true;
    if (!host_sites_ || !scope.starts_with("host:")) return false;
    // A host may have joined the site since the assignment, and one without a site may be in any.
    const auto entry = host_sites_->find(scope.substr(scope.find(':') + 1));
    return entry == host_sites_->end() || entry->second.empty() ||
           scopes_.contains(map::join_parts({"site:", entry->second}));
  }

 private:
  std::set<std::string, std::less<>> scopes_;
  std::optional<map::HostSites> host_sites_;
};

}  // namespace

struct GrantHistory::Scan {
  EpochNumber first_epoch;
  uint64_t page_epoch_count = kMaxPageEpochCount;
};

void GrantHistory::handle_snapshot(const EpochState& state) {
  records_ = state.records;
  location_grants_ = {};
  first_known_epoch_ = state.epoch;
  first_readable_epoch_ = 1;
  last_epochs_.clear();
  scan_.reset();
}

void GrantHistory::handle_delta(const EpochState& state, const pb::EpochDelta& delta) {
  for (const pb::Write& write : delta.writes()) {
    if (!write.key().starts_with(map::kClientPrefix)) continue;
    const Value previous_value = records_.find_record(write.key());
    record_write(write, previous_value, state.epoch);
    location_grants_.record_write(previous_value, get_written_value(write));
  }
  records_ = state.records;
  discard_oldest_grants();
}

void GrantHistory::record_write(const pb::Write& write, Value previous_value, EpochNumber epoch) {
  const auto raise_last_epoch = [&](std::pair<std::string, PoolId> key) {
    EpochNumber& last_epoch = last_epochs_[std::move(key)];
    last_epoch = std::max<EpochNumber>(last_epoch, epoch - 1);
  };
  if (!previous_value) return;
  const std::vector<PoolId> previous_ids = list_granted_pools(previous_value);
  const std::vector<PoolId> ids = list_granted_pools(get_written_value(write));
  for (const PoolId id : previous_ids) {
    if (!std::ranges::binary_search(ids, id)) raise_last_epoch({write.key(), id});
  }
  const std::set<std::string> previous_scopes = LocationGrants::list_scopes(previous_value);
  if (previous_scopes.empty()) return;
  const std::set<std::string> scopes = LocationGrants::list_scopes(get_written_value(write));
  for (const std::string& scope : previous_scopes) {
    if (scopes.contains(scope)) continue;
    raise_last_epoch(make_departure_key(write.key(), scope));
    for (const PoolId id : previous_ids) raise_last_epoch({scope, id});
  }
}

bool GrantHistory::add_past_pools(const std::string& subject, EpochNumber first_epoch, std::set<PoolId>& ids) const {
  const auto begin = last_epochs_.lower_bound({subject, 0});
  auto entry = begin;
  for (; entry != last_epochs_.end() && entry->first.first == subject; ++entry) {
    if (entry->second >= first_epoch) ids.insert(entry->first.second);
  }
  return entry != begin;
}

std::set<std::string> GrantHistory::list_scopes_since(const std::string& client_key, EpochNumber first_epoch) const {
  std::set<std::string> scopes = LocationGrants::list_scopes(records_.find_record(client_key));
  const std::string prefix = make_departure_key(client_key, "").first;
  visit_prefix(last_epochs_, prefix, [&](const std::string& key, PoolId, EpochNumber last_epoch) {
    if (last_epoch >= first_epoch) scopes.insert(key.substr(prefix.size()));
  });
  return scopes;
}

void GrantHistory::discard_oldest_grants() {
  if (last_epochs_.size() <= max_grant_count_) return;
  std::vector<EpochNumber> epochs;
  epochs.reserve(last_epochs_.size());
  for (const auto& [grant, last_epoch] : last_epochs_) epochs.push_back(last_epoch);
  const auto median = epochs.begin() + std::ssize(epochs) / 2;
  std::ranges::nth_element(epochs, median);
  absl::erase_if(last_epochs_, [&median](const auto& entry) { return entry.second <= *median; });
  first_readable_epoch_ = first_known_epoch_ = *median + 1;
  scan_.reset();
}

std::optional<std::set<PoolId>> GrantHistory::find_granted_pools(std::span<const std::string> client_names,
                                                                 EpochNumber first_epoch) const {
  if (first_epoch < first_known_epoch_) return std::nullopt;
  std::set<PoolId> ids;
  for (const std::string& name : client_names) {
    const std::string key = map::make_client_key(name);
    const Value value = records_.find_record(key);
    for (const PoolId id : list_granted_pools(value)) ids.insert(id);
    if (!add_past_pools(key, first_epoch, ids) && !value) return std::nullopt;
  }
  return ids.contains(kAnyPool) ? std::nullopt : std::optional(std::move(ids));
}

std::optional<std::set<PoolId>> GrantHistory::find_location_pools(std::span<const std::string> scopes,
                                                                  EpochNumber first_epoch) {
  if (first_epoch < first_known_epoch_) return std::nullopt;
  const ScopeMatcher matcher(records_, scopes);
  std::set<std::string> unknown_scopes(scopes.begin(), scopes.end());
  std::set<PoolId> ids;
  const auto add_pool = [&](const std::string& scope, PoolId id, EpochNumber last_epoch) {
    unknown_scopes.erase(scope);
    if (last_epoch >= first_epoch && !ids.contains(id) && matcher.matches_scope(scope)) ids.insert(id);
  };
  for (const auto& [key, count] : location_grants_.get_client_counts(records_))
    add_pool(key.first, key.second, first_epoch);
  for (const char* prefix : {"host:", "site:"}) visit_prefix(last_epochs_, prefix, add_pool);
  if (!unknown_scopes.empty()) return std::nullopt;
  // A daemon may also hold a grant that was withdrawn before the client got its location.
  visit_prefix(last_epochs_, map::kClientPrefix, [&](const std::string& client_key, PoolId id, EpochNumber last_epoch) {
    if (last_epoch < first_epoch || ids.contains(id)) return;
    for (const std::string& scope : list_scopes_since(client_key, first_epoch)) add_pool(scope, id, last_epoch);
  });
  return ids.contains(kAnyPool) ? std::nullopt : std::optional(std::move(ids));
}

void GrantHistory::extend_to_epoch(EpochNumber first_epoch) {
  if (scan_ || first_epoch < first_readable_epoch_ || first_epoch + kMaxReadEpochCount < first_known_epoch_) return;
  scan_ = std::make_shared<Scan>(Scan{first_epoch});
  read_next_page(std::shared_ptr(scan_));
}

void GrantHistory::read_next_page(const std::shared_ptr<Scan>& scan) {
  if (scan != scan_) return;
  if (first_known_epoch_ <= scan->first_epoch) return scan_.reset();
  scan->page_epoch_count = std::min<uint64_t>(scan->page_epoch_count, first_known_epoch_ - scan->first_epoch);
  request_page(scan, /*rewinds=*/true, [this, scan](pb::HistoryPage rewind_page) {
    request_page(scan, /*rewinds=*/false, [this, scan, rewind_page = std::move(rewind_page)](const auto& delta_page) {
      if (!record_page(rewind_page, delta_page)) {
        first_readable_epoch_ = first_known_epoch_;
        return scan_.reset();
      }
      first_known_epoch_ = first_known_epoch_ - scan->page_epoch_count;
      scan->page_epoch_count = std::min(2 * scan->page_epoch_count, kMaxPageEpochCount);
      discard_oldest_grants();
      read_next_page(scan);
    });
  });
}

// A reply that its size limit has truncated lacks the newest epochs, so the page starts again with half as many.
void GrantHistory::request_page(const std::shared_ptr<Scan>& scan, bool rewinds,
                                std::function<void(pb::HistoryPage)> on_page) {
  pb::ReplicaRequest request;
  *request.mutable_get_epochs() = make_history_query(first_known_epoch_ - scan->page_epoch_count + 1,
                                                     scan->page_epoch_count, to_mask(Section::kAccess));
  request.mutable_get_epochs()->set_rewinds(rewinds);
  send_request_(std::move(request), [this, scan, rewinds, on_page = std::move(on_page)](pb::ReplicaEvent& reply) {
    if (scan != scan_) return;
    const pb::HistoryPage& page = reply.epochs();
    const uint64_t epoch_count = rewinds ? page.rewound_count() : page.deltas_size();
    if (page.oldest_epoch() > 0)
      first_readable_epoch_ = std::max<EpochNumber>(first_readable_epoch_, page.oldest_epoch() - 1);
    if (epoch_count == 0 || scan->first_epoch < first_readable_epoch_) return scan_.reset();
    if (epoch_count == scan->page_epoch_count) return on_page(std::move(*reply.mutable_epochs()));
    scan->page_epoch_count /= 2;
    read_next_page(scan);
  });
}

bool GrantHistory::record_page(const pb::HistoryPage& rewind_page, const pb::HistoryPage& delta_page) {
  std::map<std::string, std::optional<std::string>> values;
  for (const std::string& section : rewind_page.previous_records()) {
    pb::WriteSet write_set;
    if (!write_set.ParseFromString(section)) return false;
    for (const pb::Write& write : write_set.writes()) {
      if (write.key().starts_with(map::kClientPrefix)) values.try_emplace(write.key(), get_written_value(write));
    }
  }
  for (const pb::EpochDelta& delta : delta_page.deltas()) {
    for (const pb::Write& write : delta.writes()) {
      if (!write.key().starts_with(map::kClientPrefix)) continue;
      const auto value = values.find(write.key());
      if (value == values.end()) return false;
      record_write(write, value->second, delta.epoch());
      value->second = get_written_value(write);
    }
  }
  return true;
}

}  // namespace clustermap::gateway
