#include "client/trial/trial_request.h"

#include "map/keys.h"
#include "protocol/epoch_codec.h"

namespace clustermap::client {
namespace {

constexpr int kMaxFencesPerRequest = 1024;

bool is_instance_fence(std::string_view key) {
  return key.starts_with(map::kBlocklistPrefix) && !key.starts_with(map::make_address_blocklist_key(""));
}

}  // namespace

TrialRequestBuilder::TrialRequestBuilder(const std::vector<PgId>& pgs, RecordFilter is_skipped)
    : is_skipped_(std::move(is_skipped)) {
  for (const PgId id : pgs) {
    pb::TrialRequest::Pg& pg = *request_.add_pgs();
    pg.set_pool_id(id.pool_id);
    pg.set_pg(id.pg);
  }
}

void TrialRequestBuilder::add_first_epoch(const ClusterMap& previous, const VerifiedEpoch& epoch, bool holds_previous) {
  if (!updates_indexes(previous, epoch)) return add_snapshot(epoch.state.records);
  if (!holds_previous) {
    add_snapshot(previous.get_state().contents.records);
    request_.set_has_base(true);
  }
  add_next_epoch(epoch);
}

void TrialRequestBuilder::add_next_epoch(const VerifiedEpoch& epoch) {
  if (!epoch.delta) return add_snapshot(epoch.state.records);
  Writes& writes = *request_.add_epochs()->mutable_writes();
  for (const auto& [key, value] : epoch.delta->get_writes()) {
    if (is_needed(key)) add_write(writes, key, value && is_skipped_ && is_skipped_(key, *value) ? std::nullopt : value);
  }
}

bool TrialRequestBuilder::is_needed(std::string_view key) const {
  return is_indexed_key(key) || (!request_.pgs().empty() && get_section(key) != Section::kAccess);
}

void TrialRequestBuilder::add_snapshot(const RecordSet& records) {
  pb::TrialRequest::Epoch& epoch = *request_.add_epochs();
  epoch.set_is_snapshot(true);
  records.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
    if (omits_instance_fences_ && is_instance_fence(key)) return true;
    if (is_needed(key) && !(is_skipped_ && is_skipped_(key, value))) add_write(*epoch.mutable_writes(), key, value);
    return true;
  });
}

void visit_instance_fence_requests(const RecordSet& records,
                                   const std::function<bool(const pb::TrialRequest&)>& visitor) {
  pb::TrialRequest request;
  pb::TrialRequest::Epoch& epoch = *request.add_epochs();
  epoch.set_is_snapshot(true);
  records.scan_records(map::kBlocklistPrefix, {}, [&](std::string_view key, std::string_view value) {
    if (is_instance_fence(key)) add_write(*epoch.mutable_writes(), key, value);
    if (epoch.writes_size() < kMaxFencesPerRequest) return true;
    const bool continues_scan = visitor(request);
    epoch.clear_writes();
    return continues_scan;
  });
  if (epoch.writes_size() > 0) visitor(request);
}

bool reads_records(const ClusterMap& previous, const VerifiedEpoch& epoch) {
  if (!updates_indexes(previous, epoch)) return true;
  for (const Delta::Write& write : epoch.delta->get_writes()) {
    if (is_indexed_key(write.key)) return true;
  }
  return false;
}

}  // namespace clustermap::client
